"""The fixtures and functions that several test files use."""
