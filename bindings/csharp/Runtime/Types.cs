using System;
using System.Text;

namespace Murmuration
{
    /// <summary>How to run a peer. A first run needs Found or Join; a restart needs neither.</summary>
    public sealed class PeerOptions
    {
        /// <summary>The path of the world's file.</summary>
        public string WorldFile { get; set; }
        /// <summary>This peer's own directory, for its key and its log.</summary>
        public string DataDir { get; set; }
        /// <summary>Whether this is the world's first peer.</summary>
        public bool Found { get; set; }
        /// <summary>Take DataDir for the latest there is, although it is a copy: for one start, after a move.</summary>
        public bool TrustFolder { get; set; }
        /// <summary>The <see cref="Status.Contact"/> of some members.</summary>
        public string[] Join { get; set; }
        /// <summary>A member's <see cref="Status.Checkpoint"/>, to believe no other history; or "members" (the default) or "contacts".</summary>
        public string Trust { get; set; }
        /// <summary>Publish and deliver, but never sit on the council: for a weak line or machine.</summary>
        public bool FollowOnly { get; set; }
        /// <summary>Never ask the home router to forward a port.</summary>
        public bool NoPortMapping { get; set; }
        /// <summary>The UDP address to use, as IP:PORT. Any, by default.</summary>
        public string Listen { get; set; }
        /// <summary>The owner's certificate for this peer's key, if the world asks for one.</summary>
        public string Certificate { get; set; }
        /// <summary>How much log to keep. 0 means 1 GiB.</summary>
        public ulong RetentionBytes { get; set; }
        /// <summary>How much to carry for players behind NAT. 0 means nothing.</summary>
        public ulong RelayBytesPerSecond { get; set; }
        /// <summary>The last position that your saved game has applied. 0 is the very beginning.</summary>
        public ulong After { get; set; }
        /// <summary>The <see cref="Item.History"/> of the item that had that position, if your saved game knows it.</summary>
        public ulong? History { get; set; }
    }

    /// <summary>Something from the stream. Its <see cref="Kind"/> says which properties it fills.</summary>
    public sealed class Item
    {
        /// <summary>What it is. Skip kinds that your game does not know.</summary>
        public Kind Kind { get; internal set; }
        /// <summary>A place in the stream, counted from 1. It is the same at every peer.</summary>
        public ulong Position { get; internal set; }
        /// <summary>For an event or a lost gap, the history of that place. Save it with the position.</summary>
        public ulong History { get; internal set; }
        /// <summary>How many events a gap stands for.</summary>
        public ulong Count { get; internal set; }
        /// <summary>Logical time, not the time of day.</summary>
        public ulong Timestamp { get; internal set; }
        /// <summary>The <see cref="Status.Id"/> of the peer that published the event.</summary>
        public string Broadcaster { get; internal set; }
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
        /// <summary>Why, in a sentence for people.</summary>
        public string Reason { get; internal set; }
        /// <summary>Its public key, in hex.</summary>
        public string Id { get; internal set; }
        /// <summary>What other peers put in <see cref="PeerOptions.Join"/>.</summary>
        public string Contact { get; internal set; }
        /// <summary>Its directory is a copy, and the world has not gone on with it yet.</summary>
        public bool IsCopy { get; internal set; }
        /// <summary>What other peers may put in <see cref="PeerOptions.Trust"/>. Empty until it has one.</summary>
        public string Checkpoint { get; internal set; }
        /// <summary>How many members it knows of, itself included.</summary>
        public ulong Members { get; internal set; }
        /// <summary>The last position that it delivered.</summary>
        public ulong Position { get; internal set; }
    }

    /// <summary>A call failed. The message says what to do about it.</summary>
    public class MurmurationException : Exception
    {
        internal MurmurationException(string message) : base(message) { }
    }

    /// <summary>The call had no effect, and never will.</summary>
    public sealed class RefusedException : MurmurationException
    {
        internal RefusedException(string message) : base(message) { }
    }

    /// <summary>The event may yet be delivered. To settle it, publish it again with its key.</summary>
    public sealed class UnknownException : MurmurationException
    {
        internal UnknownException(string message, string key) : base(message) { Key = key; }

        /// <summary>The key of the publish in doubt.</summary>
        public string Key { get; }
    }

    /// <summary>
    /// The owner's recovery gave up the events after <see cref="Stands"/>. Dispose of the peer, call
    /// <see cref="Peer.Repair"/>, and start again from a state that is no later than that.
    /// </summary>
    public sealed class GivenUpException : MurmurationException
    {
        internal GivenUpException(string message, ulong stands) : base(message) { Stands = stands; }

        /// <summary>The last position that stands.</summary>
        public ulong Stands { get; }
    }

    /// <summary>The peer is no longer running. Dispose of it, and start another.</summary>
    public sealed class StoppedException : MurmurationException
    {
        internal StoppedException(string message) : base(message) { }
    }
}
