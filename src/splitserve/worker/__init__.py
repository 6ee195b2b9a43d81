"""The worker: a remote device that knows nothing of models, sessions or placement."""
