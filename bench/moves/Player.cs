// A player of `run.py`: `Player.exe TICKET FOLDER LISTEN ADVERTISE`. It updates once a millisecond.

using System;
using System.Diagnostics;
using System.Globalization;
using System.Threading;
using Murmuration;
using Murmuration.Games;

static class Player
{
    static void Main(string[] words)
    {
        var game = new Session(new Peer(new PeerOptions { Ticket = words[0], DataDir = words[1], Listen = words[2], Advertise = words[3] }));
        for (; !game.IsReady; Thread.Sleep(5)) game.Update();
        Console.WriteLine("ready");
        while (Console.ReadLine() != null)
        {
            var clock = Stopwatch.StartNew();
            var move = game.Play("buy", 7, false);
            for (game.Update(); !move.IsCompleted; game.Update()) Thread.Sleep(1);
            if (move.Result.Ok != true) throw new Exception("the move was refused");
            Console.WriteLine(clock.Elapsed.TotalMilliseconds.ToString(CultureInfo.InvariantCulture));
        }
    }
}
