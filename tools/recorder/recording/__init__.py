"""Runs a network as real processes, plays its clients, and writes down all that they send and get."""
