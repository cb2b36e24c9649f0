// The rules for Node.js and pages. `make.mjs` has the story.

export const rules = ({ Game, Illegal }, topics) =>
  class extends Game {
    static topics = topics;
    static moves = { claim: ["integer"], lease: ["integer", "integer"], auction: ["integer", "integer", "integer"], count: [] };
    land = {};
    bids = {};
    counted = 0;
    expired = [];
    odd = { text: "é\ud800", large: 1e21, pairs: [1, 2] };

    claim(ctx, plot) {
      if (plot in this.land) throw new Illegal("taken");
      this.land[plot] = ctx.account;
    }
    lease(ctx, plot, ms) {
      ctx.after(ms, "expire", [plot]);
    }
    expire(ctx, [plot]) {
      delete this.land[plot];
      this.expired.push(plot);
    }
    auction(ctx, name, commitMs, revealMs) {
      ctx.showdown({ name: String(name), commitMs, revealMs }, "close");
    }
    close(ctx) {
      Object.assign(this.bids, ctx.revealed.values);
    }
    count() {
      this.counted++;
    }
  };
