"""Optimizer rules, schedules and clipping."""
