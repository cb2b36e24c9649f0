# Hosts in ordinary homes

**The problem.** Scripts with real NAT in network namespaces showed twelve ways in which a host or a guest in an ordinary home was locked out. Most had one plain cure. These four had a choice.

## A router that keeps an old flow

A host came back at a new address on its LAN, and its router forwarded the port there. But Linux keeps each flow until it has been silent for 120 s, and the guest knocked twice a second. The world held for all 200 s watched.

| Option | Verdict |
|---|---|
| Pause the knocks for over 120 s | Not built. Every ordinary return of a host would then wait up to two minutes |
| Move the peer to a new port | Not built. It breaks a port that was given or forwarded, and every link to other guests |
| Knock from two ports by turns | Not built. After half of all ordinary restarts the guest would end up on the spare port, and give out an address that others cannot punch through to |
| Repeat one knock in 5 s from a fresh port, and use that only if the usual port then hears nothing for 2 s | **Chosen** |

Each try needs a new port. One that knocks while the host is down gets a flow to the old address too. After 200 s the guest goes back to its usual port, which costs one redial.

## A relay at IPv6's least MTU

The plan was to trim the envelope until a relayed packet fitted 1,232 bytes. It cannot: QUIC pads a handshake to 1,200, and the outer packet takes at least 22 more and the client's name 8, while quinn reserves 34.
So a packet of over 1,187 bytes goes in two halves, which the far end joins. The core's datagrams have at most 1,150, so this is for handshakes and for packets that were filled with several. The cost for those is a second packet, and twice the chance of loss. It was not measured under load.

## Root's watermark

Founding by `sudo` left a file in `/dev/shm` that the service's user could neither move nor remove.

| Option | Verdict |
|---|---|
| Ignore another user's file, or keep one for each user | Refused. Root's would stay behind, and could later vouch for an old log |
| Let anyone write it | Refused. Any local user could put an old one back |
| Remove it at every polite stop | Refused. A lone seat would lose the check that shows a restored log |
| Remove it when root stops any peer politely after its first run | Built, and wrong. Four friends who ran as root and quit together then all counted as rebooted, and three could not reopen their world. An existing test caught it |
| The same for a world's only member, and give a new file to the directory's owner | **Chosen.** That one stop counts as a reboot, which costs a lone seat no time. Any other member that leaves politely removes its file already |

If root runs its own directory twice and then gives it away, the service still stops with the message that says which file to remove.

## Settings of a world that exists

`Options::host` passed over its settings unless it made the world. It now applies them to a copy of the saved world, and fails if that changes anything. Applying them to the defaults and comparing would have forced callers to repeat every
setting, or else have missed one that was set to its default. For this, all languages share one type whose fields may be left out. Their three copies of the logic had differed: Python and Node.js did not lower the seats for a world with no liars.
