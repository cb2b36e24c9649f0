// Two players race for one island, and both see the same winner.
// Run it in an empty directory. A real game has one peer, and its engine calls `Frame`.

using System;
using System.Threading;
using Murmuration;

class Player
{
    public Peer Peer;
    public string Winner;

    public Player(string name, string contact = null)
    {
        Peer = new Peer(new PeerOptions
        {
            WorldFile = "world.toml",
            DataDir = name,
            Listen = "127.0.0.1:0",
            Found = contact == null,
            Join = contact == null ? null : new[] { contact },
        });
        while (Peer.Status.State != State.Live) Frame();
    }

    public void Frame()
    {
        foreach (Item item in Peer.Poll())
            if (item.Kind == Kind.Event && Winner == null) Winner = item.Text;
        Thread.Sleep(16);
    }

    static int Main()
    {
        Peer.CreateWorld("world.toml");
        var ann = new Player("ann");
        var bob = new Player("bob", ann.Peer.Status.Contact);

        ann.Peer.PublishAsync("Ann");
        bob.Peer.PublishAsync("Bob");
        while (ann.Winner == null || bob.Winner == null)
        {
            ann.Frame();
            bob.Frame();
        }
        Console.WriteLine($"Ann sees that {ann.Winner} won. Bob sees that {bob.Winner} won.");

        bob.Peer.LeaveAsync().Wait();
        bob.Peer.Dispose();
        ann.Peer.Dispose();
        return ann.Winner == bob.Winner ? 0 : 1;
    }
}
