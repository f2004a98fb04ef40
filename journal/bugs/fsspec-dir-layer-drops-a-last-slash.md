# The oldest fsspec's `dir::` took a folder for an object

**Found by** an independent test of the libraries.

**How it showed.** Two moves to `archive/` left one object, `archive`.

**Cause.** That release strips the last slash before we see the path.

**Fix.** Our class for that layer puts it back.

**Cost.** None.

**Test.** `test_a_folder_layer_keeps_a_last_slash`.

**Topic:** In the clients and commands.
