"""Spark sorting key<TAB>value lines by key, the rival of `logstep stream` with no commands.

It does less: values are unordered, nothing is synced, and it shuffles through local disk.
bench/grouping runs it. It prints the seconds that it took once Spark was up.

    spark_sort.py CORES INPUT_DIR OUTPUT_DIR
"""

import sys
import time

from pyspark.sql import SparkSession

KEY_DIGITS = 10

cores, source, target = sys.argv[1:]
spark = (
    SparkSession.builder.master(f"local[{cores}]")
    .config("spark.driver.memory", "16g")
    .config("spark.driver.host", "127.0.0.1")
    .config("spark.driver.bindAddress", "127.0.0.1")
    .config("spark.ui.enabled", "false")
    .getOrCreate()
)
start = time.monotonic()
lines = spark.read.text(source)
lines.orderBy(lines.value.substr(1, KEY_DIGITS)).write.text(target)
print(time.monotonic() - start)
