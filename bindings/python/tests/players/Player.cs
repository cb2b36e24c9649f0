// `Player.exe TICKET` joins a bank and pays. After the patch, it prints the hash and the total.

using System;
using System.Threading;
using Murmuration;
using Murmuration.Games;

static class Player
{
    static void Main(string[] words)
    {
        using (var peer = new Peer(new PeerOptions { Ticket = words[0], DataDir = "csharp", Listen = "127.0.0.1:0" }))
        using (var game = new Session(peer))
        {
            game.Play("pay", 20);
            for (; game.Version < 2; Thread.Sleep(5)) game.Update();
            Console.WriteLine($"\"{game.Hash}\"\n{{\"value\":{game.State["total"]}}}");
        }
    }
}
