# A mirror could send one object for ever

**Found by** a reading of the mirror.

**How it showed.** An object of up to 64 MiB never arrived if its absent name's number rose during each attempt.

**Cause.** Each failed condition sent all the bytes again.

**Fix.** After the first, an object of over 256 KiB is sent in parts, and only its completion is repeated.

**Cost.** A few more requests for such an object.

**Test.** `a_copy_arrives_though_its_names_number_rises_whenever_its_bytes_are_on_their_way`.

**Topic:** In the clients and commands.
