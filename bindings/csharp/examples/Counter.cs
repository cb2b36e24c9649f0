// A shared total, with the whole snapshot loop. Run it in an empty directory.
// Ann plays and restarts from her snapshot, and Bob joins with her ticket. A real game has one `Counter`.

using System;
using System.Text;
using System.Threading;
using Murmuration;

class Counter
{
    const ulong SnapshotEvery = 4; // the same in every copy; a real game takes one in thousands

    readonly Peer peer;
    int total;
    bool isLive;
    /// <summary>The oldest snapshot that will do, and when to ask for it. Nothing is applied meanwhile.</summary>
    ulong needed;
    DateTime? askAt = DateTime.MinValue;

    Counter(PeerOptions options)
    {
        options.Listen = "127.0.0.1:0"; // leave this out to play with other machines
        peer = new Peer(options);
        peer.StateChanged += status => isLive = status.State == State.Live;
    }

    void Frame()
    {
        if (askAt > DateTime.UtcNow) return;
        if (askAt != null) peer.LoadSnapshot(needed);
        askAt = null;
        foreach (Item item in peer.Poll())
        {
            if (item.Kind == Kind.Snapshot) total = int.Parse(item.Text);
            else if (item.Kind == Kind.LostGap || item.Kind == Kind.Desync) peer.LoadSnapshot(needed = item.Position);
            else if (item.Kind == Kind.NoSnapshot && needed > 0)
            {
                askAt = DateTime.UtcNow.AddSeconds(1); // never play on past a gap
                return;
            }
            else if (item.Kind == Kind.Event)
            {
                if (item.Text == "add") total++;
                if (item.Position % SnapshotEvery == 0) peer.PutSnapshotAsync(item.Position, Encoding.UTF8.GetBytes($"{total}"));
            }
        }
    }

    void PlayUntil(Func<bool> done)
    {
        for (; !done(); Thread.Sleep(16)) Frame();
    }

    void AddFive(int expected)
    {
        PlayUntil(() => isLive);
        for (int i = 0; i < 5; i++) peer.PublishAsync("add");
        PlayUntil(() => total >= expected);
    }

    void Quit()
    {
        peer.LeaveAsync().Wait();
        peer.Dispose();
    }

    static int Main()
    {
        var ann = new Counter(new PeerOptions { DataDir = "ann", Host = new WorldSettings() });
        ann.AddFive(5);
        ann.Quit();

        ann = new Counter(new PeerOptions { DataDir = "ann" });
        var bob = new Counter(new PeerOptions { DataDir = "bob", Ticket = ann.peer.Ticket });
        bob.AddFive(10);
        ann.PlayUntil(() => ann.total >= 10);
        Console.WriteLine($"Ann's total is {ann.total}, and Bob's is {bob.total}.");
        bob.Quit();
        ann.Quit();
        return ann.total == 10 && bob.total == 10 ? 0 : 1;
    }
}
