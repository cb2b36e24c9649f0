// The game layer: scripts, views, and sessions on real peers. Run it in an empty directory, with the built test rules in $MODULES.

using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Murmuration;
using Murmuration.Games;

enum Metal { Iron, Gold }

struct Parcel
{
    public string Note;
    public Metal Metal;
    public double? Weight;
    public List<int[]> Marks { get; set; }
}

static class Sessions
{
    const string Note = "\"\\\n\0é😀";
    static readonly string Ann = GameScript.Player("ann");
    static readonly string Bank = Path.Combine(Environment.GetEnvironmentVariable("MODULES"), "bank.wasm"), Bank2 = Bank.Replace("bank.wasm", "bank2.wasm");

    static void Main()
    {
        ABadMoveChangesNothing();
        var auction = new GameScript().Play(Ann, "auction", 100).Commit(Ann, "lot", 70).Wait(200).Play(Ann, "pay", 5).Activate(Bank2);
        View end = auction.CheckDeterminism(Bank).State;
        Check(end["other"]["bids"][0].As<int>() == 70 && end["total"].As<int>() == 5, "showdowns and patches run in a script");
        Fails(() => new Peer(new PeerOptions { DataDir = "none", Host = new WorldSettings { Game = "program.exe" } }), "game build");
        MovesArePredictedAndOutlastCrashesAndAGuestFollowsAPatch();
        using (var peer = new Peer(new PeerOptions { DataDir = "cy", Listen = "127.0.0.1:0", Host = new WorldSettings { RoundMs = 20, Game = Bank } }))
        {
            using (var game = new Session(peer)) AnyValueIsReadBackAndItsEntryIsReported(game);
            NewsResumesAfterACursor(peer);
            OutcomesComeAgainOnlyAfterAnException(peer);
        }
        GameScript prices = new GameScript().Play(Ann, "misbehave", "this.kept.prices = Array.from({ length: 4000 }, (_, at) => (at - 9) / 20.123456789), 0");
        double[] read = prices.CheckDeterminism(Bank).State["kept"]["prices"].As<double[]>();
        Check(read.SequenceEqual(Enumerable.Range(-9, 4000).Select(it => it / 20.123456789)), "a number is read to its last bit");
        GameScript ends = new GameScript().Play(Ann, "misbehave", "this.kept.ends = [Number.MIN_VALUE, -Number.MAX_VALUE, 0.5, 2 ** 70], 0");
        read = ends.CheckDeterminism(Bank).State["kept"]["ends"].As<double[]>();
        Check(read.SequenceEqual(new[] { double.Epsilon, double.MinValue, 0.5, Math.Pow(2, 70) }), "so are the least and the greatest");
        View kept = new GameScript().Play(Ann, "keep", new object[] { "key", new[] { "ore" } }).CheckDeterminism(Bank).State["kept"]["key"];
        Checked lone = new GameScript().Play(Ann, "keep", new[] { "key", "ore" }).CheckDeterminism(Bank);
        Check(kept.ToString() == "[\"ore\"]" && ((List<object>)lone.News[0].Value).Count == 2, "only an array of objects is a list of arguments");
        Console.WriteLine("Sessions work in C#.");
    }

    static void ABadMoveChangesNothing()
    {
        var script = new GameScript().Play(Ann, "pay", 0).Play(Ann, "pay").Play(Ann, "pay", "1").Play(Ann, "pay", 0.5).Play(Ann, "ring");
        foreach (string code in new[] { "illegal", "missing.name", "for (;;);" }) script.Play(Ann, "misbehave", code);
        Checked end = script.Wait(100).CheckDeterminism(Bank);
        Check(end.Outcomes.Select(it => it.Ok == true).SequenceEqual(Enumerable.Range(0, 8).Select(n => n == 0)), "only the first is taken");
        Check(Paid(end.State, Ann).SequenceEqual(new[] { 0 }) && end.State["other"].ToString() == "null", "the state is untouched");
        Check(end.Outcomes[6].Reason.Contains("bank.js:") && end.News.Count(it => it.Type == "told") == 1, "a failure names its line, and tells nothing");
        GameScript deep = new GameScript().Play(Ann, "misbehave", "this.kept.deep = Array(100).fill().reduce((it) => [it], 1), 0");
        Check(deep.CheckDeterminism(Bank).State.ToString().Contains(new string('[', 100) + "1]"), "the deepest value has its text");
    }

    static void MovesArePredictedAndOutlastCrashesAndAGuestFollowsAPatch()
    {
        var settings = new WorldSettings { RoundMs = 20, Voters = new[] { "host" }, Game = Bank };
        var ann = new Session(new Peer(new PeerOptions { DataDir = "ann", Listen = "127.0.0.1:0", Host = settings }));
        Session bob = null;
        for (int life = 0, coins = 0; life < 3; life++)
        {
            bob?.Peer.Dispose();
            bob = new Session(new Peer(new PeerOptions { DataDir = "bob", Listen = "127.0.0.1:0", Ticket = ann.Peer.Ticket }));
            Until(() => bob.Update() != null && bob.IsReady);
            // A frame predicts only so many of the moves that the last session left waiting.
            var first = Paid(bob.Predicted, bob.Account);
            Check(first.SequenceEqual(Enumerable.Range(0, first.Length)) && (first.Length == coins || first.Length > Paid(bob.State, bob.Account).Length), "waiting moves show at once");
            Until(() => bob.Update() != null && Paid(bob.Predicted, bob.Account).Length == coins);
            while (coins < 100 * (life + 1))
            {
                bob.Update();
                bob.Play("pay", coins++);
                bob.Play("misbehave", "illegal");
                Check(Paid(bob.Predicted, bob.Account).SequenceEqual(Enumerable.Range(0, coins)) && Paid(bob.State, bob.Account).Length < coins, "a move shows at once");
                Thread.Sleep(life);
            }
        }
        Check(Settle(bob, bob.Play("misbehave", "illegal")).Reason == "no" && Paid(bob.State, bob.Account).SequenceEqual(Enumerable.Range(0, 300)), "each move happens once");
        Fails(() => bob.Play("pay", "much"), "no move");

        ann.ShowTentative();
        Until(() => bob.Update() != null && bob.Play("pay", 0) != null && ann.Update().Any(it => it.Type == "tentative")
            && Paid(ann.Predicted, bob.Account).Length > Paid(ann.State, bob.Account).Length);

        Check(Settle(ann, ann.Activate("ann/world.toml.owner-key", Bank2)).Ok == true, "the patch is taken");
        Check(ann.Version == 2 && ann.Predicted["total"].As<int>() == 299 * 150, "the state is migrated");
        Until(() => ann.Update() != null && bob.Update() != null && bob.Position == ann.Position);
        Check(bob.Hash == ann.Hash && bob.State.ToString() == ann.State.ToString(), "the guest has the same state");
        ann.Peer.Dispose();
        bob.Peer.Dispose();
    }

    static void AnyValueIsReadBackAndItsEntryIsReported(Session game)
    {
        View kept = game.State["kept"];
        Check(kept.Count == 0 && !kept[7].Exists && kept[7]["deep"].As<string>() == null, "a screen can draw before the state has loaded");
        Fails(() => new Session(game.Peer), "has a session already");
        Settle(game, game.Play("fill", 2001));
        Check(kept.Count == 2001 && kept.Rows().Select(it => it.Value.As<long>()).SequenceEqual(Enumerable.Range(0, 2001).Select(it => (long)it * it)), "a table is read in order");
        Check(kept.Rows("999").First().Key == "1000" && kept[12].As<int>() == 144, "any row can be reached");
        Fails(() => kept[12].As<string>(), "expected a String");
        Fails(() => kept[2000].As<byte>(), "expected a Byte");
        var dice = new Random(1);
        for (int turn = 0; turn < 20; turn++)
        {
            var parcel = new Parcel { Note = turn % 3 == 0 ? null : Note, Metal = (Metal)dice.Next(2), Marks = new List<int[]> { new[] { turn, dice.Next() } } };
            parcel.Weight = new double?[] { null, 3, dice.NextDouble(), -1e300 * dice.NextDouble() }[turn % 4];
            string key = "é" + dice.Next(3);
            game.Play("keep", key, parcel);
            Until(() => game.Update().Any(news => news.Entries.Any(it => it.SequenceEqual(new[] { "kept", key }))));
            Parcel back = kept[key].As<Parcel>();
            Check(back.Note == parcel.Note && back.Metal == parcel.Metal && back.Weight == parcel.Weight && back.Marks[0].SequenceEqual(parcel.Marks[0]), "a value comes back");
        }
        Settle(game, game.Play("keep", "map", new Dictionary<string, object> { ["note"] = "small" }));
        Check(kept["map"].As<Parcel>().Note == "small" && kept["map"].As<Dictionary<string, string>>()["note"] == "small", "members match in either case");
        Fails(() => game.Play("keep", "none", double.NaN), "JSON has no");
        Settle(game, game.Play("auction", 3000));
        game.Commit("lot", new { coins = 70 });
        Until(() => game.Update() != null && game.State["other"]["bids"][0]["coins"].As<int>() == 70);
    }

    static void NewsResumesAfterACursor(Peer peer)
    {
        var told = new List<News>();
        Func<Session, bool> hasAll = game =>
        {
            told.AddRange(game.Update().Where(it => it.Type == "told"));
            return 29L.Equals(told.LastOrDefault()?.Value);
        };
        using (var game = new Session(peer))
        {
            for (int coins = 0; coins < 30; coins++) game.Play("pay", coins);
            Until(() => hasAll(game));
        }
        told.RemoveRange(10, 20);
        using (var game = new Session(peer, after: told.Last().Cursor)) Until(() => hasAll(game));
        Check(told.Select(it => (int)(long)it.Value).SequenceEqual(Enumerable.Range(0, 30)), "no news is lost or repeated");
    }

    static void OutcomesComeAgainOnlyAfterAnException(Peer peer)
    {
        var heard = new List<object>();
        Func<Session, bool> hears = game =>
        {
            heard.AddRange(game.Update().Where(it => it.Type == "settled").Select(it => ((List<object>)it.Value)[1]));
            return game.IsReady && game.Unsettled == 0;
        };
        using (var game = new Session(peer)) Until(() => hears(game));
        heard.Clear();
        Fails(() =>
        {
            using (var game = new Session(peer))
            {
                for (int coins = 0; coins < 10; coins++) game.Play("pay", coins);
                News first = null;
                Until(() => (first = game.Update().FirstOrDefault(it => it.Type == "settled")) != null);
                heard.Add(((List<object>)first.Value)[1]);
                throw new InvalidOperationException("a fault in the screen");
            }
        }, "a fault in the screen");
        for (int session = 0; session < 2; session++)
            using (var game = new Session(peer)) Until(() => hears(game));
        Check(heard.SequenceEqual(Enumerable.Range(0, 10).Select(it => (object)(long)it)), "each outcome is heard once");
        using (var game = new Session(peer))
        {
            game.Play("pay", 10);
            Until(() => game.Update().Any(it => it.Type == "settled"));
            game.KeepOutcomes();
        }
        using (var game = new Session(peer)) Until(() => hears(game));
        Check(heard.Count == 11 && heard[10].Equals(10L), "a kept outcome comes again");
    }

    static int[] Paid(View state, string account) => state["purses"][account]["paid"].As<int[]>() ?? new int[0];

    static Outcome Settle(Session game, Task<Outcome> move)
    {
        Until(() => game.Update() != null && move.IsCompleted);
        return move.Result;
    }

    static void Until(Func<bool> condition)
    {
        for (DateTime start = DateTime.UtcNow; !condition(); Thread.Sleep(2))
            Check(DateTime.UtcNow - start < TimeSpan.FromMinutes(2), "it happens in time");
    }

    static void Fails(Action action, string words)
    {
        try { action(); }
        catch (Exception error) when (error.Message.Contains(words)) { return; }
        Check(false, words);
    }

    static void Check(bool holds, string what)
    {
        if (!holds) throw new Exception("Broken: " + what);
    }
}
