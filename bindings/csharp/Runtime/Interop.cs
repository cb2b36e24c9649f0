using System;
using System.Runtime.InteropServices;
using System.Text;

namespace Murmuration
{
    /// <summary>Owns a native peer, and frees it once no call is using it.</summary>
    /// <remarks>Its finalizer frees the port when an editor reloads its scripts.</remarks>
    internal sealed unsafe class PeerHandle : SafeHandle
    {
        internal delegate Code Call(IntPtr peer);

        internal PeerHandle(NativeOptions* options) : base(IntPtr.Zero, true)
        {
            void* peer;
            Interop.Check(Native.murmuration_start(options, &peer));
            SetHandle((IntPtr)peer);
        }

        public override bool IsInvalid => handle == IntPtr.Zero;

        /// <summary>Makes a native call, and throws if it fails or the peer was disposed of.</summary>
        internal Code Use(Call call)
        {
            bool held = false;
            try
            {
                DangerousAddRef(ref held);
                return Interop.Check(call(handle));
            }
            finally
            {
                if (held) DangerousRelease();
            }
        }

        protected override bool ReleaseHandle()
        {
            Native.murmuration_free((void*)handle);
            return true;
        }
    }

    /// <summary>Conversions between the C library's values and C#'s.</summary>
    internal static unsafe class Interop
    {
        internal static Code Check(Code code)
        {
            if (code >= Code.Ok) return code;
            string message = Text(Native.murmuration_error());
            if (code == Code.BadArgument) throw new ArgumentException(message);
            if (code == Code.Stopped) throw new StoppedException(Native.murmuration_error_code(), message);
            throw new MurmurationException(Native.murmuration_error_code(), message);
        }

        /// <summary>UTF-8 with a NUL at the end, or null for null.</summary>
        internal static byte[] CString(string text)
        {
            if (text == null) return null;
            if (text.IndexOf('\0') >= 0) throw new ArgumentException("text must not contain NUL");
            return Encoding.UTF8.GetBytes(text + "\0");
        }

        internal static Choice Choose(bool? on) => on == null ? Choice.Default : on.Value ? Choice.On : Choice.Off;

        /// <summary>The settings, given their text while it is pinned.</summary>
        internal static NativeWorldSettings Write(WorldSettings settings, byte* game, byte* rules, byte* voters) => new NativeWorldSettings
        {
            game = game,
            rules = rules,
            voters = voters,
            round_ms = settings.RoundMs,
            presence = settings.Presence,
            certified = settings.Certified,
            publisher_bytes_per_s = settings.PublisherBytesPerSecond,
            capacity_bytes_per_s = settings.CapacityBytesPerSecond,
            epoch_rounds = settings.EpochRounds,
            seats = settings.Seats,
            liars_percent = settings.LiarsPercent ?? 0,
            has_liars_percent = settings.LiarsPercent.HasValue,
            rollbacks = settings.Rollbacks ?? 0,
            has_rollbacks = settings.Rollbacks.HasValue,
        };

        internal static Item Read(NativeItem* item)
        {
            var data = new byte[(int)item->length];
            Marshal.Copy((IntPtr)item->data, data, 0, data.Length);
            return new Item
            {
                Kind = item->kind,
                Error = item->error,
                RetryAfterMs = item->retry_after_ms,
                Position = item->position,
                Place = Text(item->place),
                History = item->history,
                Checksum = item->checksum,
                Count = item->count,
                TimeMs = item->time_ms,
                Timestamp = item->timestamp,
                Broadcaster = Key(item->broadcaster),
                Topic = Text(item->topic),
                Data = data,
            };
        }

        internal static Status Read(NativeStatus* status) => new Status
        {
            State = status->state,
            Cause = status->cause,
            Reach = status->reach,
            ReachReason = Text(status->reach_reason),
            Reason = Text(status->reason),
            Id = Key(status->id),
            Contact = Text(status->contact),
            IsCopy = status->is_copy,
            Checkpoint = Text(status->checkpoint),
            TimeMs = status->time_ms,
            Rules = Text(status->rules),
            Members = status->members,
            Position = status->position,
            Place = Text(status->place),
        };

        internal static string Text(byte* text)
        {
            int length = 0;
            while (text[length] != 0) length++;
            return Encoding.UTF8.GetString(text, length);
        }

        /// <summary>Public keys from hex, one after another.</summary>
        internal static byte[] Keys(string[] ids)
        {
            if (Array.Exists(ids, id => id.Length != 64)) throw new ArgumentException("a player's ID is 64 hex digits");
            var keys = new byte[ids.Length * 32];
            for (int i = 0; i < keys.Length; i++) keys[i] = Convert.ToByte(ids[i / 32].Substring(i % 32 * 2, 2), 16);
            return keys;
        }

        internal static string Key(byte* key)
        {
            char* hex = stackalloc char[64];
            for (int i = 0; i < 64; i++) hex[i] = "0123456789abcdef"[(key[i / 2] >> (i % 2 == 0 ? 4 : 0)) & 15];
            return new string(hex, 0, 64);
        }
    }
}
