import Bank from "./bank.js";

export default class Bank2 extends Bank {
  static version = 2;
  total = 0;

  migrate(ctx, old) {
    super.migrate(ctx, old);
    this.total = Object.values(this.purses).flatMap((it) => it.paid).reduce((sum, it) => sum + it, 0);
  }
}
