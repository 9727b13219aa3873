"""Meshes of the real programs, and what surrounds them. ../README.md has the tour."""
