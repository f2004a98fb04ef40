# Python reordered a pickled buffer

**Found by** an independent test of the clients, as a lead.

**How it showed.** `pickle.dump` of a `PickleBuffer` in Fortran's order saved other bytes than `pickle.dumps` gives.

**Cause.** A writer copied every buffer in C's order. A pickle has the order of memory.

**Fix.** A `PickleBuffer` is copied raw. It costs nothing.

**Test.** `test_a_pickle_of_a_buffer_in_fortrans_order_has_its_own_bytes`.

**Topic:** In the clients and commands.
