// The game layer: its check, and sessions on real peers. Run it in an empty directory.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using Murmuration;
using Murmuration.Games;

enum Fault { None, Illegal, Throw, Dice, BadTimer }

struct Payment
{
    public string Note;
    public int Coins;
}

class Bank : Game
{
    public readonly Table<int, Payment> Paid = new Table<int, Payment>();
    public long Other { get; set; }

    [Move] public void Pay(Context ctx, Payment payment) => Paid[Paid.Count] = payment;

    [Move] public void Auction(Context ctx) => ctx.Showdown("lot", 100, 100, null, nameof(Close), 1000);

    [Move]
    public void Misbehave(Context ctx, Fault fault)
    {
        Paid.Remove(0);
        Paid[666] = new Payment();
        Other = fault == Fault.Dice ? Guid.NewGuid().GetHashCode() : 666;
        ctx.After(5, fault == Fault.BadTimer ? "Missing" : nameof(Ring));
        if (fault == Fault.Illegal) throw new IllegalException("no");
        if (fault == Fault.Throw) throw new InvalidOperationException("planted");
    }

    void Ring(Context ctx) => Other = ctx.Now;

    void Close(Context ctx, int reserve) => Other = reserve + ctx.Revealed(0).Values.Sum();
}

[RulesVersion(2, Previous = typeof(Bank))]
class Bank2 : Game
{
    public int Total;

    public override void Migrate(Context ctx, Game old) => Total = ((Bank)old).Paid.Values.Sum(it => it.Coins);
}

class Sale : Game
{
    public Payment? Best;

    [Move] public void Open(Context ctx) => ctx.Showdown("lot", 3000, 3000, null, nameof(Close));

    void Close(Context ctx) => Best = ctx.Revealed(new Payment()).Values.FirstOrDefault();
}

class Careless : Game
{
    public List<int> Numbers = new List<int>();
}

static class Sessions
{
    const string Note = "\"\\\n\0é😀";
    static readonly string Ann = GameScript.Player("ann");

    static void Main()
    {
        ABadMoveChangesNothing();
        var auction = new GameScript().Play(Ann, "Auction").Commit(Ann, "lot", 70).Commit(GameScript.Player("bob"), "lot", "much");
        Check(auction.Wait(200).CheckDeterminism<Bank>().State.Other == 1070, "a showdown ends in its timer");
        Fails(() => new GameScript().Play(Ann, "Misbehave", Fault.Dice).CheckDeterminism<Bank>(), "not deterministic");
        Fails(() => new GameScript().CheckDeterminism<Careless>(), "Numbers cannot be");
        MovesArePredictedAndOutlastCrashesAndAPatchStopsAnOldGame();
        ABidWithAnUnsetStringAndASecondSessionAreRefused();
        Console.WriteLine("Sessions work in C#.");
    }

    static void ABadMoveChangesNothing()
    {
        var script = new GameScript().Play(Ann, "Pay", Of(0)).Play(Ann, "Pay").Play(Ann, "Pay", 1).Play(Ann, "Ring")
            .Play(Ann, "Pay", new Payment()).Play(Ann, "Pay", new { Note, Coins = long.MaxValue });
        foreach (Fault fault in new[] { Fault.Illegal, Fault.Throw, Fault.BadTimer }) script.Play(Ann, "Misbehave", fault);
        Checked<Bank> end = script.Wait(100).CheckDeterminism<Bank>();
        Check(end.Outcomes.Select(it => it.Ok == true).SequenceEqual(Enumerable.Range(0, 9).Select(n => n == 0)), "only the first is taken");
        Check(end.State.Paid.Values.SequenceEqual(UpTo(1)) && end.State.Other == 0, "the state is untouched");
        Fails(() => end.State.Paid.Remove(0), "only a rule");
    }

    static void MovesArePredictedAndOutlastCrashesAndAPatchStopsAnOldGame()
    {
        var settings = new WorldSettings { RoundMs = 20, Voters = new[] { "host" } };
        var ann = new Session<Bank2>(new Peer(new PeerOptions { DataDir = "ann", Listen = "127.0.0.1:0", Host = settings }));
        Session<Bank> bob = null;
        for (int life = 0, coins = 0; life < 3; life++)
        {
            bob?.Peer.Dispose();
            bob = new Session<Bank>(new Peer(new PeerOptions { DataDir = "bob", Listen = "127.0.0.1:0", Ticket = ann.Peer.Ticket }));
            Until(() => bob.Update() != null && bob.IsReady);
            while (coins < 100 * (life + 1))
            {
                bob.Update();
                bob.Play("Pay", Of(coins++));
                bob.Play("Misbehave", Fault.Illegal);
                Check(bob.Predicted.Paid.Values.SequenceEqual(UpTo(coins)) && bob.State.Paid.Count < coins, "a move shows at once");
                Thread.Sleep(life);
            }
        }
        var refused = bob.Play("Misbehave", Fault.Illegal);
        Until(() => bob.Update() != null && ann.Update() != null && ann.IsReady && refused.IsCompleted);
        Check(refused.Result.Reason == "no" && bob.State.Paid.Values.SequenceEqual(UpTo(300)), "each move happens once");
        Fails(() => bob.Play("Pay", "much"), "no [Move]");

        ann.ShowTentative();
        Until(() => bob.Update() != null && bob.Play("Pay", Of(0)) != null && ann.Update().Any(it => it.Type == "tentative")
            && ((Bank)ann.PredictedOfAnyVersion).Paid.Count > ((Bank)ann.StateOfAnyVersion).Paid.Count);

        var activated = ann.Activate("ann/world.toml.owner-key");
        Until(() => ann.Update() != null && activated.IsCompleted);
        Check(ann.State.Total == 299 * 150 && ann.Predicted.Total == ann.State.Total, "the state is migrated");
        Fails(() => Until(() => bob.Update() == null), "update the game");
        ann.Peer.Dispose();
        bob.Peer.Dispose();
    }

    static void ABidWithAnUnsetStringAndASecondSessionAreRefused()
    {
        using (var peer = new Peer(new PeerOptions { DataDir = "cy", Listen = "127.0.0.1:0", Host = new WorldSettings { RoundMs = 20 } }))
        {
            var game = new Session<Sale>(peer);
            Fails(() => new Session<Sale>(peer), "has a session already");
            var opened = game.Play("Open");
            Until(() => game.Update() != null && opened.IsCompleted);
            Fails(() => game.Commit("lot", new Payment { Coins = 7 }), "Note is null");
            Fails(() => game.Commit("lot", new { Inner = (Payment?)new Payment() }), "Inner.Note is null");
            game.Commit("lot", Of(70));
            Until(() => game.Update() != null && game.State.Best != null);
            Check(game.State.Best.Equals(Of(70)), "the mended bid counts");
        }
    }

    static Payment Of(int coins) => new Payment { Note = Note, Coins = coins };

    static IEnumerable<Payment> UpTo(int count) => Enumerable.Range(0, count).Select(Of);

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
