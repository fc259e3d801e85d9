#!/usr/bin/env bash
# Writes OUTPUT_DIRECTORY/old and OUTPUT_DIRECTORY/new for `custody bench delta`: the files of a MariaDB database of orders,
# before and after a period of business. Needs Debian's mariadb-server-core, and starts no server.
# Usage: scripts/generate-database-copies.sh OUTPUT_DIRECTORY
set -euo pipefail
if (($# != 1)); then
  echo "usage: $0 OUTPUT_DIRECTORY" >&2
  exit 2
fi
mkdir "$1"
output_directory=$(readlink -f "$1")
mkdir "$output_directory/new"

run_statements() {
  PATH=$PATH:/usr/sbin mariadbd --no-defaults --bootstrap --user="$(id -un)" --datadir="$output_directory/new" \
    --log-warnings=0 --innodb-buffer-pool-size=1G --innodb-flush-log-at-trx-commit=0
}

# Prints the statement that inserts the orders with IDs from $1 to $2. A few customers place most orders.
format_insert() {
  echo "INSERT INTO orders SELECT seq, 1 + FLOOR(POW(RAND($1), 3) * 200000), UNHEX(MD5(seq)), 'placed', CRC32(seq) % 90000," \
    "FROM_UNIXTIME(1700000000 + seq * 7), JSON_OBJECT('product', CRC32(-seq) % 8000, 'quantity', 1 + seq % 5," \
    "'payment', LEFT(SHA1(seq), 24), 'carrier', ELT(1 + seq % 3, 'road', 'rail', 'air')) FROM seq_$1_to_$2;"
}

run_statements <<SQL
CREATE DATABASE shop;
USE shop;
CREATE TABLE customers (id INT PRIMARY KEY, email VARCHAR(60) UNIQUE, address VARCHAR(100), balance BIGINT);
CREATE TABLE orders (id INT PRIMARY KEY, customer INT, token BINARY(16) UNIQUE, state VARCHAR(12), amount INT,
  changed DATETIME, details TEXT, KEY (customer));
INSERT INTO customers SELECT seq, CONCAT(LEFT(MD5(-seq), 12), '@example.com'),
  CONCAT(seq % 300, ' Street ', CRC32(seq) % 5000, ', Town ', seq % 700), 0 FROM seq_1_to_200000;
$(format_insert 1 1000000)
SQL
cp -r "$output_directory/new" "$output_directory/old"
run_statements <<SQL
USE shop;
$(format_insert 1000001 1050000)
UPDATE orders SET state = 'delivered', changed = changed + INTERVAL 3 DAY WHERE RAND(2) < 0.01 + 0.4 * POW(id / 1050000, 12);
UPDATE customers JOIN (SELECT customer, SUM(amount) AS total FROM orders WHERE id > 1000000 GROUP BY customer) AS recent
  ON customers.id = recent.customer SET balance = balance + total;
DELETE FROM orders WHERE id % 500 = 0;
SQL
