#!/bin/sh
# Usage: run-demo.sh MTCA DATA_DIR BASE_PORT HTTP01_PORT
# Starts a development cluster, obtains and verifies one certificate, and runs until it is interrupted.
set -eu
mtca=$1 directory=$2
endpoints=$directory/endpoints.json
certificate_directory=$directory/example.test

"$mtca" dev --data-dir "$directory" --base-port "$3" --http01-port "$4" --landmark-interval 10s &
supervisor=$!
trap 'kill "$supervisor" 2>/dev/null && wait "$supervisor"' EXIT
trap 'exit 0' INT TERM

# The process ID tells this run's file from that of an earlier run.
until grep -qs "\"supervisor_pid\": $supervisor," "$endpoints"; do
	kill -0 "$supervisor" 2>/dev/null || exit 1
	sleep 0.2
done

print_and_run() {
	printf '\n$ %s\n' "$*"
	"$@"
}
print_and_run "$mtca" request --endpoints "$endpoints" --out "$certificate_directory" --force example.test
print_and_run "$mtca" verify --trust "$directory/trust.json" --name example.test "$certificate_directory/standalone.pem"

log_url=$(sed -n 's/^  "log_url": "\(.*\)",$/\1/p' "$endpoints")
status_page_url=$(sed -n 's/^  "status_page_url": "\(.*\)",$/\1/p' "$endpoints")
cat <<END

Open the status page at $status_page_url and look up the certificate there.
Try next, in another terminal:
  $mtca status --data-dir $directory
  $mtca inspect $certificate_directory/standalone.pem
  $mtca request --endpoints $endpoints --out $directory/shop.test --wait shop.test '*.shop.test'
  $mtca snapshot --trust $directory/trust.json --log-url $log_url --out $directory/snapshot.json
  $mtca verify --trust $directory/trust.json --snapshot $directory/snapshot.json $directory/shop.test/landmark.pem

Ctrl-C stops the cluster.
END
wait "$supervisor"
