"""Divides a model's layers among workers, and estimates what they can serve."""
