// What the package promises, checked in a real world. Run it in an empty directory.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Murmuration;

static class Contract
{
    static readonly Dictionary<Peer, List<Item>> Seen = new Dictionary<Peer, List<Item>>();

    static void Main()
    {
        Peer.CreateWorld("wörld.toml");
        Peer ann = Enter("ann"), bob = Enter("bob", ann), cat = Enter("cat", ann);
        AllSeeOneOrderAndEachKeepsItsOwn(ann, bob, cat);
        MistakesAreExplained(ann);
        ASnapshotReachesAPeerThatHasNone(ann, bob, cat);
        AGameWhoseStateDiffersIsTold(ann, bob, cat);
        cat = ACrashLeavesACallInDoubtAndItsKeySettlesIt(cat);

        Task left = cat.LeaveAsync();
        Until(() => left.IsCompleted);
        left.Wait();
        Check(!cat.Poll().Any(), "a peer that has left is quiet");
        TheOwnerGoesOnWithoutBob(ann, bob);
        AGameHasRulesPlayersAClockAndDice();
        StatesAreEventsAndATokenEndsAnyWait();
        foreach (Peer peer in Seen.Keys) peer.Dispose();
        Console.WriteLine("The C# contract holds.");
    }

    static void AllSeeOneOrderAndEachKeepsItsOwn(params Peer[] peers)
    {
        var calls = peers.ToDictionary(peer => peer, peer => Enumerable.Range(0, 50)
            .Select(n => peer.PublishInAsync(n % 2 == 0 ? "île" : null, new byte[] { 255, 0, (byte)n })).ToList());
        Until(() => peers.All(peer => Events(peer).Count == 150 && calls[peer].All(call => call.IsCompleted)));
        foreach (Peer peer in peers)
        {
            Check(Events(peer).Select(Line).SequenceEqual(Events(peers[0]).Select(Line)), "one order");
            var own = Events(peers[0]).Where(item => item.Broadcaster == peer.Status.Id).ToList();
            Check(own.All(item => item.Topic == (item.Data[2] % 2 == 0 ? "île" : "")), "topics");
            Check(own.Select(item => (int)item.Data[2]).SequenceEqual(Enumerable.Range(0, 50)), "the order of calls");
            Check(own.Select(item => item.Position).SequenceEqual(calls[peer].Select(call => call.Result)), "receipts");
            Check(peer.Status.Contact.StartsWith(peer.Status.Id) && peer.Status.Members == 3, "the status");
        }
    }

    static void MistakesAreExplained(Peer peer)
    {
        Throws<RefusedException>("at most", () => Finish(peer.PublishAsync(new byte[20000])));
        Throws<RefusedException>("only what it delivered", () => Finish(peer.PutSnapshotAsync(999, new byte[0])));
        Throws<MurmurationException>("another peer is using", () => Enter("ann"));
        Throws<ArgumentException>("data_dir", () => Enter(null));
        var wary = Options("wary", peer);
        wary.Trust = "anyone";
        Throws<ArgumentException>("trust", () => new Peer(wary));

        Peer.CreateWorld("other.toml");
        var options = Options("lost", peer);
        options.WorldFile = "other.toml";
        using (var lost = new Peer(options))
            Throws<StoppedException>("another world", () => Until(() => lost.Poll().Any()));
    }

    static void ASnapshotReachesAPeerThatHasNone(Peer ann, Peer bob, Peer cat)
    {
        Finish(Task.WhenAll(ann.PutSnapshotAsync(149, new byte[] { 0, 7 }), bob.PutSnapshotAsync(149, new byte[] { 0, 7 })));
        do
        {
            Seen[cat].Clear();
            cat.LoadSnapshot(149);
            Until(() => Seen[cat].Any(item => item.Kind != Kind.LateGap));
        } while (Seen[cat].Any(item => item.Kind == Kind.NoSnapshot));
        Until(() => Events(cat).Any());
        Item snapshot = Seen[cat].First();
        Check(snapshot.Kind == Kind.Snapshot && snapshot.Position == 149 && snapshot.Text == "\0\a", "the snapshot");
        Check(Events(cat).Single().Position == 150, "the stream follows on from it");
    }

    static void AGameWhoseStateDiffersIsTold(Peer ann, Peer bob, Peer cat)
    {
        Finish(cat.PutSnapshotAsync(150, new byte[] { 6 }));
        Finish(Task.WhenAll(ann.PutSnapshotAsync(150, new byte[] { 8 }), bob.PutSnapshotAsync(150, new byte[] { 8 })));
        Until(() => Seen[cat].Any(item => item.Kind == Kind.Desync && item.Position == 150));
        while (Seen[cat].Any(item => item.Kind == Kind.Desync))
        {
            Seen[cat].Clear();
            cat.LoadSnapshot(150);
            Until(() => Seen[cat].Any(item => item.Kind == Kind.Desync || item.Kind == Kind.Snapshot));
        }
        Check(Seen[cat].Single(item => item.Kind == Kind.Snapshot).Text == "\b", "the world's state");
        Check(Seen[ann].All(item => item.Kind != Kind.Desync), "the others are not told");
    }

    static void AGameHasRulesPlayersAClockAndDice()
    {
        Peer.CreateWorld("game.toml", new WorldSettings { Rules = "chess 2", RoundMs = 20, Presence = true });
        var options = Options("game", null);
        options.WorldFile = "game.toml";
        options.Rules = "chess 1";
        Check(Throws<MurmurationException>("chess 2", () => new Peer(options)).Code == ErrorCode.OtherRules, "the code");
        options.Rules = "chess 2";
        var peer = new Peer(options);
        List<Item> seen = Seen[peer] = new List<Item>();
        Until(() => peer.Status.State == State.Live && seen.Any());
        string id = peer.Status.Id;
        Check(seen[0].Kind == Kind.Joined && seen[0].Broadcaster == id && peer.Players.Ids.Single() == id, "who is here");

        ulong now = peer.Status.TimeMs;
        var terms = new Showdown { Name = "die", After = 1, CommitByMs = now + 2000, RevealByMs = now + 4000, Players = new[] { id } };
        Task<Revealed> die = peer.CommitRevealAsync(terms, new byte[0]);
        peer.WakeAt(now + 1);
        Until(() => seen.Any(item => item.Kind == Kind.Time && item.TimeMs == terms.RevealByMs));
        Check(seen.First(item => item.Kind == Kind.Time).TimeMs == now + 1, "the wake-up");
        Check(die.IsCompleted && die.Result.Values.Keys.Single() == id, "the result, by its time");
        Check(die.Result.Roll(256) == die.Result.Seed[31] + 1, "the roll");
    }

    static void StatesAreEventsAndATokenEndsAnyWait()
    {
        var options = new PeerOptions { DataDir = "host", Listen = "127.0.0.1:0" };
        Check(Throws<MurmurationException>("world.toml", () => new Peer(options)).Code == ErrorCode.NotFound, "a code");
        options.Host = new WorldSettings { RoundMs = 20, Rollbacks = 0 };
        Peer host = Peer.StartAsync(options).Result;
        Check(System.IO.File.ReadAllText("host/world.toml").Contains("rollbacks = 0"), "the settings");
        var guest = new Peer(new PeerOptions { DataDir = "guest", Listen = "127.0.0.1:0", Ticket = host.Ticket });
        var causes = new Dictionary<Peer, Cause?> { [host] = null, [guest] = null };
        foreach (Peer peer in new[] { host, guest })
        {
            Seen[peer] = new List<Item>();
            peer.StateChanged += status => causes[peer] = status.Cause;
        }
        Until(() => causes[guest] == Cause.Publishing);

        var cancel = new CancellationTokenSource();
        Task sent = guest.PublishAsync("sent", null, cancel.Token), roll = guest.CallRollAsync(cancel.Token);
        cancel.Cancel();
        Task unsent = guest.PublishAsync("unsent", null, cancel.Token);
        Check(sent.IsCanceled && roll.IsCanceled && unsent.IsCanceled, "cancelled waits");
        Finish(guest.PublishAsync("last"));
        Check(Events(guest).Select(item => item.Text).SequenceEqual(new[] { "sent", "last" }), "what was sent goes on");

        Throws<OperationCanceledException>("", () => Finish(guest.LeaveAsync(cancel.Token)));
        Until(() => causes[guest] == Cause.Stopped && causes[host] == Cause.Outnumbered);
        RefusedException refusal = Throws<RefusedException>("holding", () => Finish(host.PublishAsync("move")));
        Check(refusal.Code == ErrorCode.Holding && refusal.RetryAfter == TimeSpan.FromSeconds(1), "a refusal's delay");
    }

    static Peer ACrashLeavesACallInDoubtAndItsKeySettlesIt(Peer cat)
    {
        string place = cat.Status.Place;
        Task call = cat.PublishAsync("é");
        cat.Dispose();
        Seen.Remove(cat);
        string key = Throws<UnknownException>("same key", () => Finish(call)).Key;
        Throws<ObjectDisposedException>("", () => cat.PublishAsync("never"));

        Peer again = Enter("cat", null, place);
        Finish(again.PublishAsync("é", key));
        Task<Item> used = again.LookUpAsync(key), unused = again.LookUpAsync("unused");
        Finish(Task.WhenAll(used, unused));
        Check(used.Result.Kind == Kind.Accepted && used.Result.Position == 151, "a key's position");
        Check(unused.Result.Kind == Kind.Never, "a key that was never used");
        Check(used.Result.Place == Events(again).First().Place && used.Result.Place == again.Status.Place, "its place");
        Finish(again.PublishAsync(""));
        Until(() => Events(again).Any(item => item.Text == ""));
        Check(Events(again).Select(item => item.Text).SequenceEqual(new[] { "é", "" }), "delivered once");
        return again;
    }

    static void TheOwnerGoesOnWithoutBob(Peer ann, Peer bob)
    {
        string name = bob.Status.Id.Substring(0, 8);
        bob.Dispose();
        Seen.Remove(bob);
        Until(() => ann.Status.State == State.Holding);
        Task<Item> roll = ann.CallRollAsync();
        Finish(roll);
        Check(roll.Result.Count == 1 && roll.Result.Text.Contains(name), "Bob is missing");
        Finish(ann.RecoverAsync("wörld.toml.owner-key"));
        Until(() => ann.Status.State == State.Live);
        Finish(ann.PublishAsync("alone"));
    }

    static PeerOptions Options(string name, Peer through) => new PeerOptions
    {
        WorldFile = "wörld.toml",
        DataDir = name,
        Listen = "127.0.0.1:0",
        Found = through == null,
        Join = through == null ? null : new[] { through.Status.Contact },
    };

    static Peer Enter(string name, Peer through = null, string place = null)
    {
        var options = Options(name, through);
        options.Place = place;
        var peer = new Peer(options);
        Seen[peer] = new List<Item>();
        Until(() => peer.Status.Reason == "publishing and delivering");
        return peer;
    }

    static List<Item> Events(Peer peer) => Seen[peer].Where(item => item.Kind == Kind.Event).ToList();

    static string Line(Item item) => $"{item.Position} {item.Timestamp} {item.Broadcaster} {BitConverter.ToString(item.Data)}";

    /// <summary>Runs every peer's frame loop until the condition holds.</summary>
    static void Until(Func<bool> condition)
    {
        for (int frame = 0; !condition(); frame++)
        {
            Check(frame < 12000, "an answer within two minutes");
            foreach (var pair in Seen) pair.Value.AddRange(pair.Key.Poll());
            Thread.Sleep(10);
        }
    }

    static void Finish(Task call)
    {
        Until(() => call.IsCompleted);
        call.GetAwaiter().GetResult();
    }

    static T Throws<T>(string words, Action action) where T : Exception
    {
        try { action(); }
        catch (T error) when (error.Message.Contains(words)) { return error; }
        throw new Exception($"expected a {typeof(T).Name}");
    }

    static void Check(bool holds, string what)
    {
        if (!holds) throw new Exception($"expected: {what}");
    }
}
