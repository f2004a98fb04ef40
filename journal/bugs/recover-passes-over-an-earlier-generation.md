# The documented way to salvage an earlier generation's folders salvaged nothing from them

**Found by** an independent test of the operator's tools.

**How it showed.** With such folders in every member's place, `recover` said that no confirmed write was lost, never mentioned them, and exited with 0. None of their objects was back.

**Cause.** The latest generation that has a copy wins. Since there has been an archive, the storage nodes always have one of the latest.

**Fix.** The plan names every copy of another generation, and `--generation` chooses one. An old disk that is put back by mistake must not win, so the default stays.

**Test.** `folders_of_an_earlier_generation_are_named_in_the_plan_and_salvaged_if_they_are_chosen`.

**Topic:** In the catalog.
