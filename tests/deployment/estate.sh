#!/usr/bin/env bash
# A stage of follow-guide: the mesh gains a second name on its address, whose application has a host name, and
# passes SSH and gRPC through. Those keep one connection each through a site's drain and a site's death.
# shellcheck disable=SC2154 # follow-guide and machines.sh set the shared variables

shop() {
  fetch --cacert "$scratch/shop.pem" --resolve shop.example.com:443:203.0.113.1 https://shop.example.com/
}

# openssh PROGRAM ARGUMENTS...
openssh() {
  client "$1" -F /dev/null -i "$scratch/id" -o BatchMode=yes -o UserKnownHostsFile="$scratch/known_hosts" "${@:2}"
}

name_the_shop() {
  for node in "${gateways[@]}"; do on "$node" tee /etc/hosts >/dev/null <<<"127.0.0.1 localhost"$'\n'"$1 shop.internal"; done
}

start_the_estate() {
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=shop \
    -addext subjectAltName=DNS:shop.example.com -keyout "$scratch/shop.key" -out "$scratch/shop.pem" 2>/dev/null
  for node in "${gateways[@]}" application; do cp "$scratch"/shop.{pem,key} "$(home_of "$node")"; done
  for node in "${gateways[@]}"; do on "$node" install -m 0640 -g seawall shop.pem shop.key /etc/seawall/tls; done

  for last in 41 42; do ip -n application address add "10.0.0.$last/24" dev backhaul; done
  on application tee /etc/nginx/sites-enabled/estate >/dev/null <<'NGINX'
server { listen 10.0.0.41:8082; default_type text/plain; return 200 "first at $server_addr\n"; }
server { listen 10.0.0.42:8082; default_type text/plain; return 200 "second at $server_addr, after 10.0.0.41\n"; }
server { listen 8083 proxy_protocol; return 200 "$proxy_protocol_addr $proxy_protocol_port\n"; }
NGINX
  on application systemctl reload nginx
  cp "$here/clients/echo.py" "$(home_of application)"
  on application systemd-run --working-directory=/srv/home python3 echo.py serve 8084 shop.pem shop.key
  ssh-keygen -q -t ed25519 -N '' -f "$scratch/id"
  on application install -D -m 0600 /dev/stdin /root/.ssh/authorized_keys <"$scratch/id.pub"
  on application systemctl start ssh
  echo "203.0.113.1 $(on application cat /etc/ssh/ssh_host_ed25519_key.pub)" >"$scratch/known_hosts"

  name_the_shop 10.0.0.41
  local more='shop = "shop.internal:8082", sftp = "10.0.0.40:22", grpc = "10.0.0.40:8084", whoami = "10.0.0.40:8083"'
  more+=', closes = "10.0.0.40:8085"'
  change_mesh -e "s/applications = {/& $more,/" -e "\$r $here/estate.toml"
  on dub-1 seawall check | grep "shop.internal is at 10.0.0.41"
}

choose_by_name() {
  wait_until "the shop answers" shop
  [[ $(shop) == "first at 000.0.0.0" ]]
  [[ $(fetch --cacert "$scratch/payments.pem" "$url") == paid* ]]
  refused 421 fetch --cacert "$scratch/payments.pem" --header 'Host: shop.example.com' "$url"
  name_the_shop 10.0.0.42
  wait_until "the shop has moved" eval 'shop | grep -x "second at 000.0.0.0, after 000.0.0.0"'
}

pass_through() {
  wait_until "the gRPC server answers" client /usr/bin/python3 "$here/clients/echo.py" call 203.0.113.3:443 \
    "$scratch/shop.pem" shop.example.com </dev/null
  [[ $(fetch --local-port 20022 http://203.0.113.3/) == "198.51.100.2 20022" ]]
  # A client that only listens.
  time [[ $(client timeout 10 bash -c 'head -n 1 </dev/tcp/203.0.113.1/22') == SSH-2.0-* ]]
  python3 "$here/clients/closes.py" 203.0.113.3 8085
  head -c 20M /dev/urandom >"$scratch/batch"
  openssh sftp -q -b - root@203.0.113.1 <<<"put $scratch/batch /srv/home/batch"$'\n'"get /srv/home/batch $scratch/returned"
  cmp "$scratch/batch" "$scratch/returned"
  # Neither end reads for longer than a stall may last.
  openssh ssh root@203.0.113.1 'sleep 6; cat' <"$scratch/batch" | (sleep 12 && cmp - "$scratch/returned")
}

count_until_told() {
  for ((number = 1; ; ++number)); do
    echo "$number"
    [[ ! -e $scratch/enough ]] || break
    sleep 0.05
  done
}

has_lines() {
  (($(wc -l <"$1") >= $2))
}

both_go_on() {
  for out in "$scratch"/{ssh,grpc}.out; do
    wait_until "${out##*/} grows" has_lines "$out" $(($(wc -l <"$out") + 20))
  done
}

outlive_a_drain_and_a_death() {
  operator drain fra
  wait_until "clients go to ams" routed_to ams
  touch "$scratch"/{ssh,grpc}.out
  count_until_told | openssh ssh root@203.0.113.1 cat >"$scratch/ssh.out" &
  local shell=$!
  count_until_told | client /usr/bin/python3 "$here/clients/echo.py" call 203.0.113.3:443 "$scratch/shop.pem" \
    shop.example.com >"$scratch/grpc.out" &
  local stream=$!
  both_go_on
  operator undrain fra
  wait_until "ams can drain" operator drain ams
  wait_until "clients go to fra" routed_to fra
  both_go_on
  operator undrain ams
  wait_until "ams announces" eval "on router vtysh -c 'show bgp ipv4 203.0.113.0/24' | grep 198.18.1.2"

  # It keeps its carrier, so it swallows packets until BGP's hold time is up.
  local victim=fra survivor=ams
  routed_to fra || victim=ams survivor=fra
  echo 1 >"$cgroup/$victim/cgroup.freeze"
  wait_until "clients go to $survivor" routed_to "$survivor"
  both_go_on
  touch "$scratch/enough"
  wait "$shell"
  wait "$stream"
  for out in "$scratch"/{ssh,grpc}.out; do seq "$(wc -l <"$out")" | cmp - "$out"; done
  echo 0 >"$cgroup/$victim/cgroup.freeze"
}

serve_an_estate() {
  cp "$(home_of lon)/mesh.toml" "$scratch/before.toml"
  for step in start_the_estate choose_by_name pass_through outlive_a_drain_and_a_death; do
    echo "=== $step, at $SECONDS s"
    "$step"
  done
  change_mesh -e "1r $scratch/before.toml" -e d
  operator status --wait 120 >/dev/null
  echo "=== done, at $SECONDS s"
}
