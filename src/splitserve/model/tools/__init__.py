"""Tool calling: the request fields, the formats of model families, and the parser of answers."""
