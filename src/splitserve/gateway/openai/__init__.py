"""OpenAI's API: requests, routes and response encodings."""
