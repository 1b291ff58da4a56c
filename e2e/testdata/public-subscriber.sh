#!/bin/sh
# The subscriber and the relying party of TestPublicCAIssuesAndRevokes. Runs on www.example.com of run-in-network.sh,
# beside tls-root.pem and trust.json.
set -eu
certificate=certbot/live/www.example.org/cert.pem

run_certbot() {
	no_proxy='*' REQUESTS_CA_BUNDLE=tls-root.pem certbot "$@" --server https://acme.example.com/directory --non-interactive \
		--agree-tos --register-unsafely-without-email --config-dir certbot --work-dir certbot --logs-dir certbot
}
# Debian's certbot reports a refused finalization only in its log.
obtain_certificate() { # NAME
	if ! run_certbot certonly --standalone --domains "$1"; then
		grep '"detail"' certbot/letsencrypt.log
		return 1
	fi
}
verify_certificate() {
	mtca verify --trust trust.json --snapshot snapshot.json --name www.example.org "$certificate"
}
expect_failure() { # TEXT COMMAND...
	text=$1
	shift
	if "$@" >output 2>&1 || ! grep "$text" output; then
		cat output >&2
		return 1
	fi
}
wait_until() { # COMMAND...
	attempt_count=0
	until "$@"; do
		[ $((attempt_count += 1)) -lt 180 ]
		sleep 0.5
	done
}
update_snapshot() {
	mtca snapshot --trust trust.json --out snapshot.json
}
check_revocation() {
	update_snapshot && expect_failure revoked verify_certificate
}

obtain_certificate www.example.org
wait_until update_snapshot
verify_certificate

expect_failure 'addresses of forged-address.example.org: .*SERVFAIL' obtain_certificate forged-address.example.org
expect_failure 'CAA records of forged-caa.example.org: .*SERVFAIL' obtain_certificate forged-caa.example.org

run_certbot revoke --cert-path "$certificate" --no-delete-after-revoke
wait_until check_revocation
