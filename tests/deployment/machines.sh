#!/usr/bin/env bash
# Throwaway machines for follow-guide. Each boots systemd in a network namespace of its own, on an overlay of
# this machine's root from which the checkout is missing. The caller has its own mount, network and PID namespaces.

declare -A init_pid

prepare_machines() {
  scratch=$(mktemp -d)
  mount -t tmpfs tmpfs "$scratch"
  mount -t tmpfs tmpfs /run
  mount -t cgroup2 cgroup2 /sys/fs/cgroup
  cgroup=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)/${scratch##*/}
  ip link add backhaul up type bridge
}

add_network() {
  ip netns add "$1"
  ip -n "$1" link set lo up
}

# boot NAME HIDDEN_FOLDER
boot() {
  local root=$scratch/$1/root
  add_network "$1"
  mkdir -p "$scratch/$1"/{upper,work,root} "$cgroup/$1"
  mount -t overlay overlay -o "lowerdir=/,upperdir=$scratch/$1/upper,workdir=$scratch/$1/work" "$root"
  rm -f "$root"/etc/machine-id "$root"/etc/systemd/system/*.wants/*
  systemd-id128 new >"$root/etc/machine-id"
  mkdir -p "$root/srv/home"
  (
    echo "$BASHPID" >"$cgroup/$1/cgroup.procs"
    exec systemd-nspawn --quiet --directory="$root" --machine="$1" --register=no --keep-unit --link-journal=no \
      --network-namespace-path="/run/netns/$1" --capability=all --system-call-filter=bpf --tmpfs="$2" \
      --console=pipe --boot -- --unit=basic.target
  ) </dev/null >"$scratch/$1/boot.log" 2>&1 &
  disown
  wait_until "$1 boots" find_init "$1" $!
  # A container has no udev, which on Debian makes this node so.
  on "$1" sh -c 'rm /dev/net/tun && mknod -m 666 /dev/net/tun c 10 200'
}

find_init() {
  init_pid[$1]=$(pgrep --parent "$2" --exact systemd) && on "$1" systemctl is-active --quiet basic.target
}

on() {
  nsenter --target "${init_pid[$1]}" --all env -i --chdir=/srv/home PATH=/usr/sbin:/usr/bin HOME=/root "${@:2}"
}

home_of() {
  echo "$scratch/$1/root/srv/home"
}

# plug NAME DEVICE ADDRESS PEER PEER_DEVICE PEER_ADDRESS
plug() {
  ip -n "$1" link add "$2" up type veth peer "$5" netns "$4"
  ip -n "$1" address add "$3" dev "$2"
  ip -n "$4" address add "$6" dev "$5"
  ip -n "$4" link set "$5" up
  # A real link has filled in its checksums, and takes the frames that XDP sends back.
  ip netns exec "$4" ethtool -K "$5" tx off gro on >/dev/null
}

plug_backhaul() {
  ip link add "to-$1" up master backhaul type veth peer backhaul netns "$1"
  ip -n "$1" address add "$2/24" dev backhaul
  ip -n "$1" link set backhaul up
}

wait_until() {
  for _ in $(seq 600); do
    if "${@:2}" >/dev/null 2>&1; then return; fi
    sleep 0.2
  done
  echo "gave up waiting until $1" >&2
  return 1
}

remove_machines() {
  echo 1 >"$cgroup/cgroup.kill"
  wait_until "the machines are gone" find "$cgroup" -depth -type d -delete
  umount --lazy "$scratch"
  rmdir "$scratch"
}
