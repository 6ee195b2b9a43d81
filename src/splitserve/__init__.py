"""Fault-tolerant split inference."""
