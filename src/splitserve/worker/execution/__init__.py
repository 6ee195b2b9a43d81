"""Runs steps on the device."""
