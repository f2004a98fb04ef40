"""Measures Keelhaul and its peers from outside. See README.md in this folder."""
