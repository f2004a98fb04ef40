"""Times undo, changes of metadata and the joining of parts, through each interface."""
