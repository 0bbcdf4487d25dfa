"""What a rank's program is made of: calls on views of buffers, and the builder that lists them."""
