# A mirror undid a delete, a tagging or an undelete at its destination

**Found by** an independent test of feeds and the mirror.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A film was deleted at both sites, and a dead mirror's late write brought it back. | A look fenced only a change that had been overtaken. That assumes that each write has a put in the source's feed, and a copy that is sent again has none. | Every look for a change that finds the name absent at both ends fences it. The source's delete comes after the late writer's read, so that suffices. | `a_copy_that_is_sent_again_does_not_bring_back_a_name_that_both_sites_have_deleted` |
| Tags that were given to an adopted object were erased. | Adoption went by the date, which a tagging keeps. | Adoption goes by [a number](one-machines-clock-passes-for-the-clusters.md) too, and a change of tags renews an object's. | `tags_that_are_given_to_an_adopted_object_are_not_erased` |
| A copy whose delete marker had been removed was deleted again. | A version that comes back keeps its id, and so its mark. | One that has been absent is not the mirror's. | `a_copy_whose_delete_marker_is_removed_is_not_deleted_again` |

**Cost.** One more commit for a delete that finds nothing to remove. An undo now also spares a name that is tagged while it runs. A place from an older release gets its number when its mirror next starts.

**Topic:** In the clients and commands.
