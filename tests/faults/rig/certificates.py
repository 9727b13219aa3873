"""Certificates, as NAME.pem and NAME.key in the test's folder."""
from pathlib import Path

from .network import SERVICE
from .shell import sh


def certificate(name, issuer=None, days=30, authority=False):
    """Self-signed without an issuer. Good for the service's address, pay.example and NAME. Returns the .pem's path."""
    signing = f"-CA {issuer}.pem -CAkey {issuer}.key -addext basicConstraints=critical,CA:{str(authority).upper()}" if issuer else ""
    sh(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days {days} -subj /CN={name} {signing} "
       f"-addext subjectAltName=IP:{SERVICE},DNS:pay.example,DNS:{name} -keyout {name}.key -out {name}.pem")
    return Path(f"{name}.pem").resolve()
