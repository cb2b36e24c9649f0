# A host gave out its own view of its name

**Who found it.** An independent model that tested host names and IPv6.

**How it showed.** A public host whose `/etc/hosts` had its name as 127.0.1.1 put that in the roster, and its guests got no relay.

**The cause.** Any answer for the public name was given out.

**The fix.** An answer is ignored if its scope is narrower than that of the address which the host already knows.

**Tests.** `a_public_host_does_not_give_out_the_loopback_address_that_it_has_for_its_name`.
