# Go's writers got each other's attributes

**Found by** an independent test of the clients.

**How it showed.** A job opened three writers with one `PutOptions`, and changed an attribute between the calls. All three objects got the last value.

**Cause.** The request kept the caller's map, and was encoded only when its stream opened.

**Fix.** A request has a copy of the map.

**Test.** `TestAWriterKeepsTheAttributesThatItWasCreatedWith`.

**Topic:** In the clients and commands.
