# An island served on after the network had mended

**Status:** fixed once the island can reach the recovered nodes.

**How it showed.** An independent test of the admitted limits abandoned the root, a gateway and two of five storage nodes. Half a
minute after they could reach the others again, the old gateway gave stale reads and confirmed a put.

**Cause.** Contact with the root was enough for a gateway, whatever else it met.

**Fix.** A gateway asks each storage node in turn, and stops for good once two failure domains have refused it for a later
generation. An island that is still cut off goes on serving. To stop that too, every gateway would need most storage nodes as well
as the root, and so would every recovery, which must work with fewer. That was not built.

**Cost.** A gateway may dial one storage node every two seconds.

**Test.** `a_gateway_that_still_has_its_root_stops_once_it_meets_a_later_generation`.

**Topic:** In gateways and the S3 front.
