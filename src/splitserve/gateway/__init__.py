"""The stateless HTTP front end."""
