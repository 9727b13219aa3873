"""A mesh in which chosen nodes run from the package under systemd, each in a throwaway container on an overlay of this root."""
import os
import shlex
from pathlib import Path

from .mesh import Mesh
from .shell import BUILD, SOURCE, require, run, sh, spawn, until


class PackagedMesh(Mesh):
    """Use it in a `with`, which removes its control groups."""

    def __init__(self, *arguments, packaged, **settings):
        super().__init__(*arguments, **settings)
        self.packaged, self.inits = packaged, {}
        own_group = Path("/proc/self/cgroup").read_text().split("0::")[1].strip()
        self.group = f"/sys/fs/cgroup{own_group}/{Path.cwd().name}"

    def __enter__(self):
        sh("mkdir box; mount -t tmpfs tmpfs box; mount -t cgroup2 cgroup2 /sys/fs/cgroup")
        sh(f"""DESTDIR=$PWD/box/deb cmake --install {BUILD}/packaging; install {self.program} box/deb/usr/bin/seawall
               install -D -m 755 -t box/deb/DEBIAN {SOURCE}/packaging/debian/*""")
        Path("box/deb/DEBIAN/control").write_text(
            "Package: seawall\nVersion: 1\nArchitecture: all\nMaintainer: tests <tests@seawall.example>\nDescription: tests\n")
        sh("dpkg-deb -Znone -b box/deb box/seawall.deb")
        return self

    def __exit__(self, *error):
        run(f"echo 1 > {self.group}/cgroup.kill; for _ in $(seq 50); do find {self.group} -depth -type d -delete && break; sleep 0.2; done")

    def shell(self, name, command):
        """A root shell in that node's container."""
        return run(f"nsenter --target {self.inits[name]} --all env -i --chdir=/srv/home PATH=/usr/sbin:/usr/bin bash -ec {shlex.quote(command)}")

    def must_shell(self, name, command):
        code, text = self.shell(name, command)
        require(code == 0, f"{name}: {command}\n{text}")
        return text

    def unit(self, name):
        return f"seawall-{self.role(name)}"

    def show(self, name, key):
        return self.must_shell(name, f"systemctl show -P {key} {self.unit(name)}")

    def boot(self, name):
        box, group = os.path.abspath(f"box/{name}"), f"{self.group}/{name}"
        sh(f"""mkdir -p {box}/{{upper,work,root}} {group}; cd {box}
               mount -t overlay overlay -o lowerdir=/,upperdir=upper,workdir=work root
               rm -f root/etc/machine-id root/etc/systemd/system/*.wants/* root/usr/sbin/policy-rc.d
               systemd-id128 new > root/etc/machine-id; install -D -t root/srv/home ../seawall.deb""")
        outer = spawn(f"boot-{name}", f"""bash -c 'echo $$ > {group}/cgroup.procs; exec systemd-nspawn --quiet --directory={box}/root \
            --machine={name} --register=no --keep-unit --link-journal=no --network-namespace-path=/run/netns/{name} \
            --capability=CAP_NET_ADMIN,CAP_BPF,CAP_PERFMON --system-call-filter=bpf --console=pipe --boot -- --unit=basic.target'""")
        self.inits[name] = require(until(lambda: run(f"pgrep --parent {outer.pid} --exact systemd").text, 60), f"{name} has no init")
        require(until(lambda: self.shell(name, "systemctl is-active --quiet basic.target").code == 0, 60), f"{name} did not boot")
        self.must_shell(name, "rm /dev/net/tun; mknod -m 666 /dev/net/tun c 10 200; systemctl mask bird.service etcd.service; dpkg -i seawall.deb")

    def install(self, name):
        if name not in self.packaged:
            return super().install(name)
        sh(f"rm -rf box/{name}/root/srv/home/profile; cp -r profiles/{name} box/{name}/root/srv/home/profile")
        self.must_shell(name, "install -m 0640 -g seawall profile/* /etc/seawall/")

    def start(self, *names):
        for name in names:
            if name not in self.packaged:
                super().start(name)
                continue
            if name not in self.inits:
                self.boot(name)
                self.install(name)
            self.must_shell(name, f"systemctl enable --now {self.unit(name)}")
        self.found_if_new()
