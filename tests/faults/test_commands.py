"""A command's exit code and words are true."""
import os
import time
from pathlib import Path

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.network import cut, heal
from rig.packaged import PackagedMesh
from rig.shell import require, run, sh, until


def test_init_hands_out_no_malformed_ledger_key():
    mesh = Mesh()
    mesh.init()
    good = Path("profiles/a1/ledger.key").read_text()
    Path("profiles/.authority/ledger.key").write_text(good[:40])
    code, text = mesh.try_init()
    assert code == 2 and "64 hex digits" in text
    assert Path("profiles/a1/ledger.key").read_text() == good


def test_a_reload_keeps_a_good_certificate_rather_than_an_expired_one():
    mesh = Mesh(services=[Service(port=443, tls="tls")]).up()
    sh("cp tls.pem good.pem; openssl x509 -in good.pem -key tls.key -days -1 -out tls.pem")
    code, text = mesh.try_reload("a1")
    assert code != 0 and "has expired" in text
    sh("cp good.pem tls.pem")  # which the client trusts
    assert mesh.ask().status == 200


def test_init_reads_a_description_from_a_pipe():
    mesh = Mesh()
    mesh.init()
    assert run(f"cat mesh.toml | {mesh.program} init /dev/stdin --out profiles")[0] == 0


def test_a_version_with_a_leading_zero_is_decimal():
    mesh = Mesh().up()
    rules = {mesh.json(f"rules add drop 192.0.2.{n}")["version"]: f"192.0.2.{n}/" for n in range(10)}
    mesh.must("rules undo 010")
    listed = mesh.must("rules list")
    assert [version for version, rule in rules.items() if rule not in listed] == [10]


def test_output_to_a_full_disk_fails():
    assert Mesh().up().ctl("steering export > /dev/full").code == 1


def test_a_backup_to_a_symbolic_link_reaches_its_target():
    mesh = Mesh().up()
    sh("mkdir vault; echo old > vault/rules.txt; ln -s vault/rules.txt rules.txt")
    mesh.must("rules backup rules.txt")
    assert "Seawall" in Path("vault/rules.txt").read_text()


def test_a_backup_leaves_a_pipe_in_its_place():
    mesh = Mesh().up()
    os.mkfifo("pipe")
    assert mesh.ctl("rules backup pipe").code == 2 and Path("pipe").is_fifo()


def test_a_note_cannot_drive_the_terminal():
    mesh = Mesh().up()
    mesh.must("rules add drop 198.51.100.7 --note 'a\u009b2Jb\u00a3'")
    text = mesh.must("rules history")
    assert "2Jb\u00a3" in text and "\u009b" not in text


def test_check_misses_the_ledgers_key():
    mesh = Mesh().up()
    os.remove("etc-a1/ledger.key")
    assert mesh.on("a1", "check").code == 1


def test_a_gateways_failed_reload_changes_nothing():
    mesh = Mesh().up()

    def share():
        return mesh.json("status")["origins"][0]["gateways"][0]["cap"]["share_rps"]
    before = share()
    mesh.cap, mesh.extra = 5, '[gateway.service.payments]\ntls_name = "app"\ntls_ca = "missing.pem"\n'
    mesh.init()
    assert mesh.try_reload("a1").code != 0
    time.sleep(3)
    assert share() == before


def test_check_warns_of_an_intermediate_that_ends_soon():
    certificate("root", days=900)
    certificate("middle", "root", days=3, authority=True)
    certificate("leaf", "middle", days=90)
    sh("cat middle.pem >> leaf.pem")
    mesh = Mesh(services=[Service("open"), Service(port=443, tls="leaf")]).up()
    assert next(line for line in mesh.on("a1", "check").text.splitlines() if "payments:" in line).startswith("warning")


def test_check_goes_by_the_later_of_an_authoritys_two_certificates():
    certificate("root", days=900)
    certificate("middle", "root", days=300, authority=True)
    certificate("leaf", "middle", days=90)
    sh("openssl x509 -in middle.pem -CA root.pem -CAkey root.key -days 3 | cat - middle.pem >> leaf.pem")
    mesh = Mesh(services=[Service("open"), Service(port=443, tls="leaf")]).up()
    assert "good for 89 more days" in mesh.on("a1", "check").text


def test_a_gateway_that_passes_check_can_start():
    cases = {
        "a log outside the unit's folder": ("install -d -o seawall /var/log/payments", '[gateway]\naccess_log = "/var/log/payments/access.log"\n', ""),
        "a certificate in a home": ("install -D -m 0640 -g seawall -t /home/deploy pay.pem pay.key", "",
                                    'certificate = "/home/deploy/pay.pem"\nkey = "/home/deploy/pay.key"\n'),
        "a tls_ca that only root reads": ("install -m 600 pay.pem /etc/seawall/app.pem",
                                          '[gateway.service.payments]\ntls_name = "app"\ntls_ca = "app.pem"\n', ""),
        "a device that only root opens": ("chmod 600 /dev/net/tun", "", "")}
    with PackagedMesh(packaged=["a1"]) as mesh:
        mesh.up()
        certificate("pay")
        sh("cp pay.pem pay.key box/a1/root/srv/home")
        wrongly_passed = []
        for name, (command, mesh.extra, mesh.services[0].lines) in cases.items():
            mesh.must_shell("a1", f"systemctl stop seawall-gateway; {command}")
            mesh.init()
            mesh.install("a1")
            if mesh.shell("a1", "seawall check").code == 0 and mesh.shell("a1", "systemctl start seawall-gateway").code:
                wrongly_passed.append(name)
        assert not wrongly_passed


def test_check_passes_what_the_unit_can_open():
    with PackagedMesh(packaged=["a1"], extra='[gateway]\naccess_log = "/var/log/seawall/access.log"\n') as mesh:
        mesh.up()
        mesh.must_shell("a1", """systemctl stop seawall-gateway; rm -r /var/log/seawall
            install -m 0640 -g seawall /dev/null '/etc/seawall/$HOME ${USER} %h'""")
        assert mesh.shell("a1", "seawall check").code == 0
        mesh.extra = '[gateway]\naccess_log = "/var/log/payments/access.log"\n'
        mesh.init()
        mesh.install("a1")
        mesh.must_shell("a1", """install -d -o seawall /var/log/payments /etc/systemd/system/seawall-gateway.service.d
            printf '[Service]\\nReadWritePaths=/var/log/payments' > /etc/systemd/system/seawall-gateway.service.d/log.conf
            systemctl daemon-reload""")
        assert mesh.shell("a1", "seawall check && systemctl start seawall-gateway").code == 0


def test_check_knows_which_logs_the_unit_can_open():
    expected = {"/dev/stdout": 1, "/var/log/seawall": 1, "logs/access.log": 1, "/dev/null": 0, "/run/seawall/access.log": 0, "old.log": 0}
    with PackagedMesh(packaged=["a1"]) as mesh:
        mesh.up().must_shell("a1", "cd /var/lib/seawall; echo kept > old.log; chown seawall old.log")
        codes = {}
        for log in expected:
            mesh.extra = f'[gateway]\naccess_log = "{log}"\n'
            mesh.init()
            mesh.install("a1")
            codes[log] = mesh.shell("a1", "seawall check").code
        assert codes == expected
        assert mesh.must_shell("a1", "cat /var/lib/seawall/old.log") == "kept"


def test_check_needs_no_message_bus():
    with PackagedMesh(packaged=["a1"]) as mesh:
        mesh.up().must_shell("a1", "systemctl mask --now dbus.socket dbus.service; rm -f /run/dbus/system_bus_socket")
        assert mesh.shell("a1", "seawall check").code == 0
        assert mesh.shell("a1", "chmod 600 /etc/seawall/node.key; seawall check").text.count("cannot read") == 1


def test_the_unit_outlives_a_child_that_is_killed_for_memory():
    with PackagedMesh(packaged=["a1"]) as mesh:
        assert mesh.up().show("a1", "OOMPolicy") == "continue"


def test_a_purge_leaves_no_key_and_no_enabled_unit():
    with PackagedMesh(packaged=["a1"]) as mesh:
        mesh.up()
        mesh.must_shell("a1", "systemctl stop seawall-gateway; mount --bind /var/lib/seawall /var/lib/seawall")
        assert mesh.shell("a1", "dpkg --purge seawall").code == 0
        assert not mesh.must_shell("a1", "ls /var/lib/seawall")
        assert not mesh.must_shell("a1", "find /etc -path '/etc/seawall/*.key' -o -name 'seawall-*.service'")


def test_a_purge_spares_what_is_mounted_or_linked_in_its_folders():
    with PackagedMesh(packaged=["a1"]) as mesh:
        mesh.up().must_shell("a1", """systemctl stop seawall-gateway; mkdir /srv/certs /srv/disk /etc/seawall/tls
            mount --bind /srv/certs /etc/seawall/tls; mount -t tmpfs tmpfs /srv/disk; touch /srv/certs/theirs /srv/disk/theirs
            rm -r /var/log/seawall; ln -s /srv/disk /var/log/seawall""")
        assert mesh.shell("a1", "dpkg --purge seawall").code == 0
        assert mesh.shell("a1", "ls /srv/certs/theirs /srv/disk/theirs").code == 0
        assert mesh.must_shell("a1", "ls -A /etc/seawall; find /var/lib /var/log /run -maxdepth 1 -name seawall") == "tls"


def test_init_refuses_more_than_a_sites_filter_holds():
    mesh = Mesh()
    trusted = ", ".join(f'"172.16.{n}.0/24"' for n in range(254))
    for mesh.extra, limit in (("host_ports = [1, 2, 3, 4, 5, 6, 7, 8, 9]", "8 host_ports"), (f"trusted = [{trusted}]", "256 trusted")):
        code, text = mesh.try_init()
        assert code != 0 and limit in text
    mesh.extra = "host_ports = [1, 2, 3, 4, 5, 6, 7, 8]"
    assert mesh.try_init().code == 0


def test_the_ledgers_commands_work_as_soon_as_payments_do():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    mesh.kill("c1")
    cut("b1")
    require(until(lambda: "no gateway can use" in mesh.ctl("ledger show pay").text, 30), "it has a majority")
    heal("b1")
    require(until(lambda: mesh.ask(key="pay").status == 200, 30, 0.02), "no payment ran")
    assert mesh.ctl("ledger show pay").text.startswith("answered")


def test_a_list_is_searched_within_a_mapped_prefix():
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.0.7")
    assert "11.0.0.7" in mesh.must("rules list --within ::ffff:11.0.0.0/120")
