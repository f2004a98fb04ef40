"""Other people's S3 clients, against the S3 front of a real cluster. `run` runs them."""
