#!/bin/sh
# Usage: run-in-network.sh SCRIPT
# Builds the machines of docs/operation/deployment.md and runs SCRIPT on the administrator's, in the current directory.
# That directory holds a signed root zone in root.zone, and its trust anchor in root.key.
# The caller supplies new user, mount, network and PID namespaces, so nothing here reaches the host or outlives it.
# shellcheck disable=SC2029 # The commands for ssh expand here.
set -eu
work=$PWD/machines
mkdir -p "$work/bin"
export PATH="$work/bin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
if [ $$ -ne 1 ] || [ -n "$(ip -o link show up)" ]; then
	echo "expected new PID and network namespaces" >&2
	exit 1
fi

mount -t tmpfs none /etc
mkdir -p /etc/mtca /etc/systemd/system
echo 'root:x:0:0::/root:/bin/sh' >/etc/passwd
echo 'root:x:0:' >/etc/group
echo 'hosts: files' >/etc/nsswitch.conf
ip link set lo up
ip link add name switch up type bridge

# Production refuses to validate reserved addresses, so the machines have ordinary ones, with no route beyond them.
network=11.0.0
count=0
add_machine() { # HOST [ALIAS...]
	count=$((count + 1))
	echo "$network.$count $*" >>/etc/hosts
	mkdir "$work/$1"
	unshare --net --mount sh -ec "
		for path in /etc/mtca /etc/systemd/system /usr/local/bin /var/lib; do mount -t tmpfs none \$path; done
		echo \$\$ >'$work/$1/pid'
		exec sleep infinity" &
	until [ -s "$work/$1/pid" ]; do
		kill -0 $!
		sleep 0.05
	done
	ip link add name "port$count" up master switch type veth peer name eth0 netns "$(cat "$work/$1/pid")"
	ssh "$1" "ip link set lo up && ip address add $network.$count/24 dev eth0 && ip link set eth0 up"
}

cat >"$work/bin/ssh" <<END
#!/bin/sh
home='$work'/\${1#root@}
shift
exec nsenter --target "\$(cat "\$home/pid")" --net --mount sh -c "cd '\$home' && \$*"
END
# The user namespace has one user ID.
cat >"$work/bin/useradd" <<'END'
#!/bin/sh
for name; do :; done
echo "$name:x:0:0::/:/bin/false" >>/etc/passwd
END
cat >"$work/bin/systemctl" <<'END'
#!/bin/sh
set -eu
[ "$1 $2" = "enable --now" ]
command=$(sed -n "s/%i/${3#*@}/g; s/^ExecStart=//p" "/etc/systemd/system/${3%@*}@.service")
$command >"$3.log" 2>&1 </dev/null &
END
chmod +x "$work"/bin/*

add_machine www.example.com
add_machine root-server.example.net
for number in 1 2 3; do add_machine "perspective$number.ca.example.com"; done
for number in 1 2 3 4 5; do add_machine "node$number.ca.example.com"; done
add_machine archive.ca.example.com
for number in 1 2; do add_machine "edge$number.ca.example.com" acme.example.com log.example.com; done
for number in 1 2 3 4 5; do add_machine "mirror$number.example.net"; done

printf '. NS root-server.example.net.\nroot-server.example.net. A %s\n' "$network.2" >"$work/root.hints"
cat >"$work/common.conf" <<END
server:
	username: ""
	chroot: ""
	directory: "$work"
	pidfile: ""
	use-syslog: no
	root-hints: "root.hints"
END
cat >"$work/root-server.conf" <<END
include: "$work/common.conf"
server:
	interface: $network.2
	access-control: $network.0/24 allow_snoop
auth-zone:
	name: "."
	zonefile: "$PWD/root.zone"
END
cat >"$work/unbound.conf" <<END
include: "$work/common.conf"
include: "$PWD/deploy/unbound.conf"
server:
	trust-anchor-file: "$PWD/root.key"
END
ssh root-server.example.net unbound -c "$work/root-server.conf"
for host in edge1 edge2 perspective1 perspective2 perspective3; do ssh "$host.ca.example.com" unbound -c "$work/unbound.conf"; done

sh -eux "$1" || {
	tail -n 5 "$work"/*/*.log
	exit 1
}
