"""Speed tricks that rewrite a list of calls without changing a bit."""
