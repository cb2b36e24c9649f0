// Obeys the lines that `make.mjs` describes.

using System;
using System.Linq;
using System.Threading.Tasks;
using Murmuration;
using Murmuration.Games;

struct Cell { public int X, Y; }

class Market : Game
{
    public readonly Table<int, string> land = new Table<int, string>();
    public readonly Table<string, int> bids = new Table<string, int>();
    public readonly Table<Cell, long> odd = new Table<Cell, long>();
    public int counted;

    public override void Start(Context ctx) => odd[new Cell { X = 1, Y = 2 }] = long.MaxValue;

    [Move]
    public void claim(Context ctx, int plot)
    {
        if (land.ContainsKey(plot)) throw new IllegalException("taken");
        land[plot] = ctx.Account;
    }

    [Move]
    public void lease(Context ctx, int plot, int ms) => ctx.After(ms, "expire", plot);

    public void expire(Context ctx, int plot) => land.Remove(plot);

    [Move]
    public void auction(Context ctx, int name, int commitMs, int revealMs) => ctx.Showdown($"{name}", commitMs, revealMs, null, "close");

    public void close(Context ctx)
    {
        foreach (var it in ctx.Revealed(0)) bids[it.Key] = it.Value;
    }

    [Move]
    public void count(Context ctx) => counted++;
}

static class Host
{
    static void Main()
    {
        var peer = new Peer(new PeerOptions { WorldFile = "world", DataDir = "peer", Found = true, Listen = "127.0.0.1:0", NoPortMapping = true });
        var game = new Session<Market>(peer);
        Action<Task> until = task => { while (!task.Wait(5)) game.Update(); };
        for (string verb = ""; verb != "unsent"; Console.WriteLine("done"))
        {
            var line = Task.Run(() => Console.ReadLine());
            until(line);
            string[] words = line.Result.Split(' ');
            object[] numbers = words.Skip(2).Select(it => (object)int.Parse(it)).ToArray();
            if ((verb = words[0]) == "play") until(game.Play(words[1], numbers));
            else if (verb == "commit") game.Commit(words[1], numbers[0]);
            else
            {
                game.Dispose();
                using (game = new Session<Market>(peer)) game.Play(words[1]);
            }
        }
        peer.Dispose();
    }
}
