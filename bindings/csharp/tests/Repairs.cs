// A game that polls its peer, or leaves, while its session repairs that. Run it in an empty directory,
// with the built test rules in $MODULES.

using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Murmuration;
using Murmuration.Games;

static class Repairs
{
    static void Main()
    {
        WithAnOverruledPeer("poll", PollAcrossTheRepair);
        WithAnOverruledPeer("leave", LeaveDuringTheRepair);
        Console.WriteLine("Repairs work in C#.");
    }

    static void WithAnOverruledPeer(string folder, Action<Peer> test)
    {
        Directory.SetCurrentDirectory(Directory.CreateDirectory(folder).FullName);
        var host = new PeerOptions { DataDir = "ann", Listen = "127.0.0.1:0", Host = new WorldSettings { RoundMs = 20, Game = Environment.GetEnvironmentVariable("MODULES") + "/bank.wasm" } };
        var guest = new PeerOptions { DataDir = "bob", Listen = "127.0.0.1:0" };
        using (var ann = new Peer(host))
        {
            Say(ann, "first");
            guest.Ticket = ann.Ticket;
            using (var bob = new Peer(guest))
            {
                Until(() => bob.Status.Cause == Cause.Publishing);
                ann.Dispose();
                GoOnAlone(bob, "lost");
                guest.Place = bob.Status.Place;
            }
        }
        using (var ann = new Peer(host))
        {
            GoOnAlone(ann, "second");
            guest.Ticket = ann.Ticket;
            using (var bob = new Peer(guest)) test(bob);
        }
        Directory.SetCurrentDirectory("..");
    }

    static void LeaveDuringTheRepair(Peer peer)
    {
        using (var game = new Session(peer))
        {
            Until(() => game.Update().Any(it => it.Cause == "recovery"));
            try { peer.LeaveAsync().GetAwaiter().GetResult(); }
            catch (StoppedException) { } // the world was not told
            try { Until(() => game.Update() != null && game.IsReady); }
            catch (StoppedException) when (peer.Status.State == State.Stopped) { return; }
            throw new Exception("Broken: a peer that has left stays stopped");
        }
    }

    static void PollAcrossTheRepair(Peer peer)
    {
        var seen = new List<string>();
        bool isWoken = false;
        Action poll = () =>
        {
            try
            {
                foreach (Item item in peer.Poll())
                {
                    if (item.Kind == Kind.Event) seen.Add(item.Text);
                    isWoken |= item.Kind == Kind.Time;
                }
            }
            catch (GivenUpException error) { seen.Add($"back to {error.Stands}"); }
        };
        using (var game = new Session(peer))
        {
            peer.WakeAt(peer.Status.TimeMs + 100);
            ulong now = peer.Status.TimeMs;
            Task<Revealed> standing = peer.CommitRevealAsync(new Showdown { Name = "die", After = 1, CommitByMs = now + 4000, RevealByMs = now + 8000 });
            Task<Revealed> givenUp = peer.CommitRevealAsync(new Showdown { Name = "lot", After = 2, CommitByMs = now + 4000, RevealByMs = now + 3600000 });
            Until(() => seen.Count > 2 || (seen.Count == 2 && isWoken && game.IsReady && standing.IsCompleted), poll + (() => game.Update()));
            if (standing.Result.Seed != null || !givenUp.IsFaulted) throw new Exception("Broken: the showdowns were not counted again");
        }
        string story = string.Join(", ", seen);
        if (story != "back to 1, second") throw new Exception("Broken: " + story);
    }

    static void GoOnAlone(Peer peer, string words)
    {
        Until(() => peer.Status.State == State.Holding);
        Finish(peer, peer.CallRollAsync());
        Finish(peer, peer.RecoverAsync("ann/world.toml.owner-key"));
        Say(peer, words);
    }

    static void Say(Peer peer, string words)
    {
        Until(() => peer.Status.State == State.Live);
        Finish(peer, peer.PublishAsync(words));
    }

    static void Finish(Peer peer, Task call)
    {
        Until(() => call.IsCompleted, () => peer.Poll().Count());
        call.Wait();
    }

    static void Until(Func<bool> holds, Action frame = null)
    {
        for (DateTime deadline = DateTime.UtcNow.AddMinutes(2); !holds(); Thread.Sleep(2))
        {
            if (DateTime.UtcNow > deadline) throw new TimeoutException();
            frame?.Invoke();
        }
    }
}
