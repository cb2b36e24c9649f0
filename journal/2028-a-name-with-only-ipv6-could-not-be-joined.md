# A name with only IPv6 could not be joined

**Who found it.** An independent model that tested host names and IPv6.

**How it showed.** A guest with both versions of IP never reached such a host by its name, though it did by its address.

**The cause.** A lookup kept only addresses of the version that `--listen` names, although a socket on every interface has both.

**The fix.** Such a socket takes the other version if the name has no other.

**Tests.** `a_socket_on_every_interface_can_use_a_name_that_has_only_ipv6`.
