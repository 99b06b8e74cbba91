"""What the benchmarks share: tools, timed runs, results and plots."""
