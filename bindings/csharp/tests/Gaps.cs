// No event follows a lost gap, unless the game allows that. Run it in an empty directory.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Murmuration;
using Murmuration.Games;

static class Gaps
{
    class Idle : Game { }

    static void Main()
    {
        var world = new WorldSettings { RoundMs = 20, PublisherBytesPerSecond = 1 << 20 };
        var options = new PeerOptions { DataDir = "ann", Listen = "127.0.0.1:0", Host = world, RetentionBytes = 1 << 20 };
        using (var peer = new Peer(options))
            for (int events = 0; events < 200;)
                events += Frames(peer, peer.PublishAsync(new byte[16000])).Count(it => it == Kind.Event);
        using (var peer = new Peer(options))
        {
            while (!peer.Poll().Any(it => it.Kind == Kind.LostGap)) Thread.Sleep(2);
            peer.LeaveAsync(new CancellationToken(true));
            while (peer.Status.State != State.Stopped) Thread.Sleep(2);
            peer.LoadSnapshot(1);
            if (Frames(peer, Task.Delay(500)).Contains(Kind.Event)) throw new Exception("Broken: events came after a gap, with no snapshot");
        }
        using (var peer = new Peer(options))
        {
            try { Frames(peer, Task.Delay(60000)); throw new Exception("Broken: a game that ignores a gap reads on"); }
            catch (LostException lost) when (lost.Through > 0) { }
            // A game that finds no snapshot polls on until it asks again.
            peer.LoadSnapshot(1);
            while (!peer.Poll().Any(it => it.Kind == Kind.LostGap)) Thread.Sleep(2);
            if (Frames(peer, Task.Delay(500)).Count > 0) throw new Exception("Broken: items came after a gap, with no snapshot");
            peer.AllowGaps();
            while (!peer.Poll().Any(it => it.Kind == Kind.Event)) Thread.Sleep(2);
        }
        using (var peer = new Peer(options))
        using (new Session<Idle>(peer))
        {
            try { Frames(peer, Task.Delay(60000)); throw new Exception("Broken: beside a session, a game that ignores a gap reads on"); }
            catch (LostException lost) when (lost.Through > 0) { }
        }
        Console.WriteLine("Gaps work in C#.");
    }

    static List<Kind> Frames(Peer peer, Task until)
    {
        var kinds = new List<Kind>();
        for (; !until.IsCompleted; Thread.Sleep(2)) kinds.AddRange(peer.Poll().Select(it => it.Kind));
        return kinds;
    }
}
