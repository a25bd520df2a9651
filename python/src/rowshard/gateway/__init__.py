"""The generated messages of gateway.proto, by API version."""
