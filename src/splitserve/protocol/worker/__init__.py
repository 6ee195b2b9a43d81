"""Messages between a coordinator and a worker.

A request gets one reply or a `RemoteError`. The other messages are one-way and may be lost.
"""
