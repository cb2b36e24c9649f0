using System;
using System.Collections.Generic;
using System.Text;

namespace Murmuration
{
    /// <summary>A new world's settings.</summary>
    public sealed class WorldSettings
    {
        /// <summary>The game and the version of its rules, in at most 128 bytes.</summary>
        public string Rules { get; set; }
        /// <summary>The length of a round. 0 means 100, which suits the internet.</summary>
        public uint RoundMs { get; set; }
        /// <summary>Put joins and leaves in the stream, each at a position of its own.</summary>
        public bool Presence { get; set; }
        /// <summary>The only peers that may vote: public keys, or "host". No other's vote is waited for, and they alone decide its rounds.</summary>
        public string[] Voters { get; set; }
        /// <summary>Admit only players that the owner has certified.</summary>
        public bool Certified { get; set; }
        /// <summary>The most that one peer may publish, with signatures and headers. 0 means 512 KiB.</summary>
        public uint PublisherBytesPerSecond { get; set; }
        /// <summary>The most that all peers together may publish. 0 means 1.25 MiB.</summary>
        public uint CapacityBytesPerSecond { get; set; }
        /// <summary>The share of the members that may lie, from 0 to 25. Null means 10.</summary>
        public byte? LiarsPercent { get; set; }
        /// <summary>The most members that sit at once. 0 means as many as the share of liars calls for.</summary>
        public ushort Seats { get; set; }
        /// <summary>How many seats may come back from an outage with an old copy of their logs. If null, a council of up to 9 waits for every seat once most have been rebooted, and a larger one for over two thirds.</summary>
        public byte? Rollbacks { get; set; }
        /// <summary>About how many rounds a council sits for. 0 means 640.</summary>
        public uint EpochRounds { get; set; }
    }

    /// <summary>The terms of one commit and reveal. Every copy of the game must derive the same from its state.</summary>
    public sealed class Showdown
    {
        /// <summary>Tells it from others with the same terms.</summary>
        public string Name { get; set; }
        /// <summary>The position that opened it. Only what follows counts.</summary>
        public ulong After { get; set; }
        /// <summary>A commitment counts if its world time is before this.</summary>
        public ulong CommitByMs { get; set; }
        /// <summary>A key counts if its world time is before this. Apply the result at this time.</summary>
        public ulong RevealByMs { get; set; }
        /// <summary>The <see cref="Status.Id"/> of those who may take part. With none, any member may.</summary>
        public string[] Players { get; set; }
    }

    /// <summary>The result of a showdown, which is the same at every peer.</summary>
    public sealed class Revealed
    {
        /// <summary>By player, what each committed to and revealed in time.</summary>
        public SortedDictionary<string, byte[]> Values { get; } = new SortedDictionary<string, byte[]>(StringComparer.Ordinal);
        /// <summary>Those who committed and did not reveal. Make that no better than losing.</summary>
        public List<string> Withheld { get; } = new List<string>();
        /// <summary>32 random bytes, or null if nobody revealed.</summary>
        public byte[] Seed { get; internal set; }

        /// <summary>A die's face, from 1 to <paramref name="sides"/>, or null if there is no seed.</summary>
        public uint? Roll(uint sides)
        {
            if (Seed == null) return null;
            ulong rest = 0;
            foreach (byte next in Seed) rest = (rest << 8 | next) % sides;
            return (uint)rest + 1;
        }
    }

    /// <summary>Who is in the world.</summary>
    public sealed class Players
    {
        /// <summary>The last position that the list allows for.</summary>
        public ulong Position { get; internal set; }
        /// <summary>The <see cref="Status.Id"/> of each, in order.</summary>
        public string[] Ids { get; internal set; }
    }

    /// <summary>
    /// How to run a peer. Set DataDir, and one of Host, Ticket and WorldFile. With none of the three, the peer comes back to
    /// the world that it has hosted, or joined with a ticket.
    /// </summary>
    public sealed class PeerOptions
    {
        /// <summary>Host the world in DataDir. If there is none, it is created with these settings.</summary>
        public WorldSettings Host { get; set; }
        /// <summary>Join with this, from a member's <see cref="Peer.Ticket"/>.</summary>
        public string Ticket { get; set; }
        /// <summary>The path of the world's file. A first run then needs Found or Join.</summary>
        public string WorldFile { get; set; }
        /// <summary>This peer's own directory, for its key and its log.</summary>
        public string DataDir { get; set; }
        /// <summary>The rules that this game plays by, which must be those that the world names. Null takes any.</summary>
        public string Rules { get; set; }
        /// <summary>Whether this is the world's first peer.</summary>
        public bool Found { get; set; }
        /// <summary>Take DataDir for the latest there is, although it is a copy: for one start, after a move.</summary>
        public bool TrustFolder { get; set; }
        /// <summary>The <see cref="Status.Contact"/> of some members.</summary>
        public string[] Join { get; set; }
        /// <summary>A member's <see cref="Status.Checkpoint"/>, to start from if this peer cannot follow the history.</summary>
        public string Trust { get; set; }
        /// <summary>Publish and deliver, but never sit on the council: for a weak line or machine.</summary>
        public bool FollowOnly { get; set; }
        /// <summary>Never ask the home router to forward a port.</summary>
        public bool NoPortMapping { get; set; }
        /// <summary>The UDP address to use, as IP:PORT. Any, by default.</summary>
        public string Listen { get; set; }
        /// <summary>The address that others should dial, when a forwarded port makes it differ from Listen.</summary>
        public string Advertise { get; set; }
        /// <summary>A host name that leads to this peer's port, for its tickets and in place of Advertise.</summary>
        public string PublicName { get; set; }
        /// <summary>Look for the world's peers on the local network. By default a peer does, unless it has a WorldFile.</summary>
        public bool? SearchLan { get; set; }
        /// <summary>A small file on another volume, by which to notice that DataDir was rolled back.</summary>
        public string CounterFile { get; set; }
        /// <summary>The owner's certificate for this peer's key, if the world asks for one.</summary>
        public string Certificate { get; set; }
        /// <summary>How much log to keep. 0 means 1 GiB.</summary>
        public ulong RetentionBytes { get; set; }
        /// <summary>How much to carry for players behind NAT. 0 means 20 Mbit/s at a host, and else nothing.</summary>
        public ulong RelayBytesPerSecond { get; set; }
        /// <summary>The <see cref="Item.Place"/> of the last item that your saved game has applied.</summary>
        public string Place { get; set; }
        /// <summary>The last position that your saved game has applied, if it saved no <see cref="Place"/>. 0 is the very beginning.</summary>
        public ulong After { get; set; }
        /// <summary>The <see cref="Item.History"/> of the item that had that position, if your saved game knows it.</summary>
        public ulong? History { get; set; }
        /// <summary>Its <see cref="Item.Checksum"/>, or 0. With it the stream is given up if the peer has other events up to there.</summary>
        public uint Checksum { get; set; }
    }

    /// <summary>Something from the stream. Its <see cref="Kind"/> says which properties it fills.</summary>
    public sealed class Item
    {
        /// <summary>What it is. Skip kinds that your game does not know.</summary>
        public Kind Kind { get; internal set; }
        /// <summary>Why a call was refused.</summary>
        public ErrorCode Error { get; internal set; }
        internal uint RetryAfterMs;
        /// <summary>A position in the stream, counted from 1. It is the same at every peer.</summary>
        public ulong Position { get; internal set; }
        /// <summary>
        /// For an event, a join, a leave, a lost gap, a snapshot or an accepted event, the opaque text that tells its
        /// position from any other of that number. Save it with your state, and start with it as <see cref="PeerOptions.Place"/>.
        /// </summary>
        public string Place { get; internal set; } = "";
        /// <summary>A part of that place.</summary>
        public ulong History { get; internal set; }
        /// <summary>A part of that place.</summary>
        public uint Checksum { get; internal set; }
        /// <summary>How many events a gap stands for.</summary>
        public ulong Count { get; internal set; }
        /// <summary>World time: the length of the rounds so far.</summary>
        public ulong TimeMs { get; internal set; }
        /// <summary>Logical time, not the time of day.</summary>
        public ulong Timestamp { get; internal set; }
        /// <summary>The <see cref="Status.Id"/> of the peer that published the event, joined or left.</summary>
        public string Broadcaster { get; internal set; }
        /// <summary>An event's topic, which is empty if it has none.</summary>
        public string Topic { get; internal set; }
        /// <summary>An event's payload, or a snapshot's state.</summary>
        public byte[] Data { get; internal set; }
        /// <summary><see cref="Data"/>, read as UTF-8.</summary>
        public string Text => Encoding.UTF8.GetString(Data);
    }

    /// <summary>A peer's account of itself.</summary>
    public sealed class Status
    {
        /// <summary>What it is doing.</summary>
        public State State { get; internal set; }
        /// <summary>Why.</summary>
        public Cause Cause { get; internal set; }
        /// <summary>From where others can dial it.</summary>
        public Reach Reach { get; internal set; }
        /// <summary>The same, and what to do about it, for people.</summary>
        public string ReachReason { get; internal set; }
        /// <summary>Why it is in this state, in a sentence for people.</summary>
        public string Reason { get; internal set; }
        /// <summary>Its public key, in hex.</summary>
        public string Id { get; internal set; }
        /// <summary>What other peers put in <see cref="PeerOptions.Join"/>.</summary>
        public string Contact { get; internal set; }
        /// <summary>Its directory is a copy, and the world has not gone on with it yet.</summary>
        public bool IsCopy { get; internal set; }
        /// <summary>What other peers may put in <see cref="PeerOptions.Trust"/>. Empty until it has one.</summary>
        public string Checkpoint { get; internal set; }
        /// <summary>The world's time, as far as it has delivered. Show it, but keep it out of the game's rules.</summary>
        public ulong TimeMs { get; internal set; }
        /// <summary>The rules that the world names, which may be empty.</summary>
        public string Rules { get; internal set; }
        /// <summary>How many members it knows of, itself included.</summary>
        public ulong Members { get; internal set; }
        /// <summary>The place of <see cref="Position"/>.</summary>
        public string Place { get; internal set; }
        /// <summary>The last position that it delivered.</summary>
        public ulong Position { get; internal set; }
    }

    /// <summary>A call failed. The message says what to do about it.</summary>
    public class MurmurationException : Exception
    {
        internal MurmurationException(ErrorCode code, string message) : base(message) { Code = code; }

        /// <summary>What went wrong.</summary>
        public ErrorCode Code { get; }
    }

    /// <summary>The call had no effect, and never will.</summary>
    public sealed class RefusedException : MurmurationException
    {
        internal RefusedException(Item refusal) : base(refusal.Error, refusal.Text)
        {
            if (refusal.RetryAfterMs > 0) RetryAfter = TimeSpan.FromMilliseconds(refusal.RetryAfterMs);
        }

        /// <summary>When the same call has a fair chance, or null if waiting will not help.</summary>
        public TimeSpan? RetryAfter { get; }
    }

    /// <summary>The event may yet be delivered. To settle it, publish it again with its key.</summary>
    public sealed class UnknownException : MurmurationException
    {
        internal UnknownException(string message, string key) : base(ErrorCode.Unknown, message) { Key = key; }

        /// <summary>The key of the publish in doubt.</summary>
        public string Key { get; }
    }

    /// <summary>
    /// The owner's recovery gave up the events after <see cref="Stands"/>. Dispose of the peer, call
    /// <see cref="Peer.Repair"/>, and start again from a state that is no later than that.
    /// </summary>
    public sealed class GivenUpException : MurmurationException
    {
        internal GivenUpException(string message, ulong stands) : base(ErrorCode.GivenUp, message) { Stands = stands; }

        /// <summary>The last position that stands.</summary>
        public ulong Stands { get; }
    }

    /// <summary>The stream or a showdown lacks events. Load a snapshot from <see cref="Through"/> on.</summary>
    public sealed class LostException : MurmurationException
    {
        internal LostException(string message, ulong through) : base(ErrorCode.Lost, message) { Through = through; }

        /// <summary>The oldest position that will do.</summary>
        public ulong Through { get; }
    }

    /// <summary>The peer is no longer running, and the code says what stopped it. Dispose of it, and start another.</summary>
    public sealed class StoppedException : MurmurationException
    {
        internal StoppedException(ErrorCode cause, string message) : base(cause, message) { }
    }
}
