"""Compares builds on separate machines, at shares of what their network carries. See bench/README.md."""
