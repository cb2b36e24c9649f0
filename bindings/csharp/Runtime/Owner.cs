using System.Threading;
using System.Threading.Tasks;

namespace Murmuration
{
    // Certificates, bans and changes of the settings.
    public sealed unsafe partial class Peer
    {
        /// <summary>The public key of the peer in a data directory, for the owner to certify. It need not have run.</summary>
        public static string IdOf(string dataDir)
        {
            byte* id;
            fixed (byte* text = Interop.CString(dataDir)) Interop.Check(Native.murmuration_peer_id(text, &id));
            return Interop.Text(id);
        }

        /// <summary>A certificate for a player's key, which lifts any earlier ban. One account may have several keys.</summary>
        public static string Certify(string worldFile, string ownerKeyFile, string player, uint days = 90, string account = null)
        {
            byte* certificate;
            fixed (byte* world = Interop.CString(worldFile), key = Interop.CString(ownerKeyFile), id = Interop.CString(player), name = Interop.CString(account))
                Interop.Check(Native.murmuration_certify(world, key, id, days, name, &certificate));
            return Interop.Text(certificate);
        }

        /// <summary>Bans a player's key and voids its certificates. The task completes in <see cref="Poll"/>.</summary>
        public Task BanAsync(string player, string ownerKeyFile, CancellationToken cancel = default(CancellationToken)) => Begin(new OpenCall(null), cancel, (peer, tag) =>
        {
            fixed (byte* key = Interop.CString(ownerKeyFile), id = Interop.CString(player)) return Native.murmuration_ban((void*)peer, key, id, tag);
        });

        /// <summary>Names the only peers that may vote, by their keys. The task completes in <see cref="Poll"/>.</summary>
        public Task NameVotersAsync(string[] voters, string ownerKeyFile, CancellationToken cancel = default(CancellationToken)) => Begin(new OpenCall(null), cancel, (peer, tag) =>
        {
            fixed (byte* key = Interop.CString(ownerKeyFile), ids = Interop.CString(string.Join(" ", voters))) return Native.murmuration_name_voters((void*)peer, key, ids, tag);
        });

        /// <summary>Serves the HTTP API, the metrics and the status page until the peer stops, by default on a free port of loopback. Returns the page's address, which holds the token.</summary>
        public string ServeApi(string address = null)
        {
            byte* url;
            byte** into = &url;
            handle.Use(peer =>
            {
                fixed (byte* text = Interop.CString(address)) return Native.murmuration_serve_api((void*)peer, text, into);
            });
            return Interop.Text(url);
        }

        /// <summary>The settings that the owner can change, as a JSON object.</summary>
        public string SettingsJson
        {
            get
            {
                byte* json;
                byte** into = &json;
                handle.Use(peer => Native.murmuration_settings((void*)peer, into));
                return Interop.Text(json);
            }
        }

        /// <summary>Changes the settings that a JSON object names, such as <c>{"seats": 1024}</c>. The task completes in <see cref="Poll"/>.</summary>
        public Task ChangeSettingsAsync(string ownerKeyFile, string json, CancellationToken cancel = default(CancellationToken)) => Begin(new OpenCall(null), cancel, (peer, tag) =>
        {
            fixed (byte* key = Interop.CString(ownerKeyFile), text = Interop.CString(json)) return Native.murmuration_change_settings((void*)peer, key, text, tag);
        });
    }
}
