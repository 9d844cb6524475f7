"""What the codec expects at the start of a difference. Part of the format.

`benchmarks/steps.py --fit` writes the table: a byte for each decision, the log odds that it is
false.
"""

import base64
import zlib

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec

TABLE = (
    b"c-qZb*>W2>vVHYTc*fIeTNWvCsbUpt#a38r;VNpErMA1L!#&sk{~Z?;7bH00#~X3+z=$MJKxQKI<N@&fyu4nwi}@qnwG"
    b"SVH(T4zE?M3=yMPVD2XSUJv^YgXY$}eB$I*w6N@B8HkuZ_R{ND@}4<M-LEHyvdwsu+-sAca(JJj;nxP=%xv?W#VCWReo"
    b"Sp1VJSX~Dbu;{;?7#HDQ8gIv-7<M!eF{Bk@Ve9ppn6w>1BSG;XU6Um$Z-rB{*W%zRTlvW%#AVp^vbR1Q)y#+77pUgkq#"
    b"5~WB_N`C*zn;j_5bMFC_|ff6^4oT}T2lpve{%itTYqCH0weBw=e^#vKJMbzS}QogL+`_R61_Tg>S0u*5os%g2_f|1)&7"
    b"uu+wN~2#7Tje<QNmXIsCu+!!XH8A|yeCF-l&E8?g1K{#4!r{h!cTaRc;u`7t!1jhf!!k1uZ_5FH0pc+qxXf<X|aFEAi~"
    b"`0>i{cTYwo{R_%CN8}aA#W*hU!%=Rd%Sl<%>x0}(uEID)$3H}HaXFdfMY;E|iZ6y?G@X|DW;Z_i)H^%x55uf{+RCf&^7"
    b"7MgbTx`Ia%1J&=;P>o`0+9rj<fR4`XjpR_s6|)l20Z{x}uxmFP}g6`@dYAT?_}Q*}Mjy&aZ5<2^|bB0`+v&@7pheX?T@"
    b"Rh7rBhMG*~pl~TJDBJ19;f6<#x>)B4hM{Z}HP`VGv0iOi%q=?gEzId}g%LHjJ4cEKjn=&eBCF^b<^X$h-yq?N8W&y?3Z"
    b"QFSLx~=6*J2}r#Wn4tCZmPDM(i`3F<ZK+Jd7gyvxBYs`n-2fs!4VZUzGrhvj(<uj6kY=TrWNBt$^8goQiLckk0XAobpf"
    b"U<E#8S5#0P)>{{7v|+4ueX_pbW>ebvUTZ5x6U+I)fWnV^c-Ywh%5#3tzC0Bn!x=g$woJ*fT)Ev!)cr)O`$sc8jw3U0Fu"
    b"w6ekyf@Z*Y-2s4(3%`F-5d~e?PkGlGw?R=!H1+JMIsqo=CuGqAz=}(%p+Z;FVlJJ!v=>dIQkbJ024R@t)&br{?<yDaD8"
    b"KvV>_b4^_<z}UnG4td?%m%;LIL@2?|QjY`ThHUyzgh;_;;UT*B?Yd5Mj68r;A_4!`vzS?(D4p>(uGrm<P`v6`yV3A4Oi"
    b"x9wos4xTv}p=aFzcEvmT-_~F$gDTIT-QLi^iO5M``r;W`JX8gFL4~w>{Di?xy*$M$8Qb}g>8EvaUb&v_Q#baOE*DZ%tz"
    b"FKXg3&hv;TtJbpYLOMTKp*~F8EGq(E7+TvUF@wi?Z<0Tpu#P&9bckj(vWp6OJvPDn0M15M4ZeYmY(^``9^s8_ScDjB8#"
    b"qZlw@cJ8g&#!@zfQpWZNA(IZKNiBkPX6$~Y-3AeD&i@u{kj#V6+gUOU}(3t(sLTR(xKt+&=S-~*-$4>6?1{)C2j(-Vz6"
    b"fFaxO!2+^I-g>;j*yC)o6aR$aBu=w(3xsdq#|a|b<x4e9GlT(OwD2&^aCPv9#fwR5mpob>j)O_*7Fi}45paj1@i@iK-^"
    b"&bJ`bM0QSx#j|jxHeio4Ln+krsqA5D?aS`Nm`p{Lt!FK|Vn%&mVCxg#~e$BqdXB1X-T=r_?q*DlYd`^Lf!KCE)m0OUb}"
    b"~7+cP$4SBvBw3Ruv@w8Xtx-kG9sads+h6-*PJ0F0zyGB?K97mA*M%rX^3vQI9{N#v_`p!t}JvZaS_Ioh?!Pt5Z_TyG53"
    b"I3>W*B(E3(6)e!n*Eetj7Fnz5EpE(GzsJBv;*ZZ7=>x);2zuf3C3ZRn4Qy55QKsKBUQUi;3CZ{V1KI#gZ!TAvV`@x*4*"
    b"o6H4|Qawgpgue`eb6XASq#18D-QsrAgXRG?hWOork5rp__ukYJtoXK*<jTZUeWT~45IlI8+Lpk=RxcKJdE<4J<JVtBu2"
    b"!*OKOO|WtwKiGC(gY9Ej)G*#jnBq0)7q+$o#9@Nh3_uDgFx%R9_{WB+W()$7Gz>$)s<eavW%I8F;Z?FQy@vF&N(!c2f{"
    b"=$3|KwY6sKlYbzFyC2k5OKCwZ~tCskqI+<EC$AsrgZb+fExWyt|p#-iF^c2KKKW=gPz9$GNv0xvd)*5VOa*O=sZ0r-gu"
    b"kO`hkXg6_IjrUi1lS$YWkY!B;-*Yc<N6}|y<$qt+*$*>0T#-q64fbYm~+oCWov^;!oXNZzQy~%`m>1Fea`uU@=CoAoV7"
    b"LYt|QnF1CFk-HRe?`!8f4t<Cx85|xrh?xi53jW<3kECZ{4~FM!_j0~pnU)p_V~#_0Fucx=O8D^<uIHUHfjzbJ{X0z0!V"
    b"dOL*xY3hig+oxTb_>6!vdw%jJPV*hua3f1x!v{-9cV2PD!cFP$s_@bK5>r>r^nUdI(YZm+bpMv9;3SMpX}O}97Ve%%?U"
    b"AX#-aRESu3ByVhx?~-;aBg=u9*$umCbPegmX68r4P3`qB?mEBT+;?6?k^31OPP@BSRxm;yI^+50vGx4RZcGOwtl6B@FK"
    b"L@FZpqX9>h~@$he5gAC&gqi2-aZ3r^7+80DzHPT=aUq{?#biMO9(Ne&5DmB;S|=p649qSF`ftnO-9=q2!Wz3BuOwB!8p"
    b"_huy-@FShpU7hC%IMH>Xmm)$S_cq%qqwhh|-iGPNlt+CshwJR#gXgq~uNH9qlxRYd;gCNdvrP$uC{<eT23sGbjCQac{&"
    b"~?WJ^cShKlYZgtH}8b;@EXYlba2#d*%$-&7g`fPziKc33e>@~T{JHgbogQ(=cEDz_REQX5UN{{0Z)twquh*^tI1{t7PN"
    b"4}(=^rlq_gZ*(PWJE0mB7Xjc|Z&4|B@9UlXcsfJX$Y3@MVt9F(q@7T9j-US`s0gyQ0$k+$=Ra^kKu1=BoB(ZT1ItQ(f1"
    b"Vt-tsl{OMjtK$`=QP<vm(gW8<85d#XKPUd_^~M24M+7$UI7rFT8PFS#6Vx3I*1gFjNYf0@cAHv``@M0WMnvt0u)$zdxg"
    b"u~~rDY0gg2Y*b0E5^Rh$(m<fb7!n{%G0{FxanKdw!q*L6|K+1_VTzruIbPCaBVWuq~pFj}4<WOm~*r9R=HecX~dx*?}A"
    b"ZG(nnR;UJU+(J05WqehlLCW!L9qPsO&6s4FUl*_#w{5lw+M;ESHY72-{fJDE3oN|}2Uy>4wGRqI~z>=)!lH{=c6lc~2D"
    b"m%VUsC<ePj`E`qQNc}~IfoPl=T&x$7lsJ34E=cFE~owJGvq&MSg_jppPc4b$`pBU`oAD58to2g1XI;OpQ1`zesm02%cG"
    b"6O9=C<evQbbY6=Ax$f%iw1Y5;$zrD<^~oqftQHFxg^HlJHdAZs^Xx0n~sAYHeF0)#Q9qwsx3Ya4xT`Z?2oc>K_w%qw&E"
    b"^ZVU?n6b6{-o{Ik%^cxjgJD$6oh<)hTW?YyUVKpR<HwJ~v{CyUV$|{_fakAONfpR=BGOWV0Dl&0?iDD-=fFD@N2Ag#+="
    b"I(EVbe)LzNtF!97B;HjYsj4aoNn=fUhbbaJ!#$oN)v0C;scb$5NNp8AR;)t5~@WC*wFp>y6WQGA->1sZ{$ZS(Kv6u%bO"
    b"^P$Ve^JM@<g@A?LwzoLwMbMkjyHB5p15!|TU)pT4^Tj1F7!qpzVY9WyOK#Gn{+<3w(8*ji~dp7Klat>mX0tV2ZRg^QJA"
    b"o-sY|4a}k&u+dy2(M?}9f&UzEKI`@FhH1^yZj)WYxw-rRieIy0m6m;;_=tEQ4k<a;~kJ}J!%_Z?@Bkd2JWF|*5we;n_1"
    b"1lgPN_MdIi2;VDSyA^Lu6wz<M?N`Ta(e3TRNApgF(?9!8~p1mXYd#brM%ngc~*fB$qf4m17a3I>0K&y5nP8}B_P6HxwQ"
    b"<O1dsYis|8D$Uy^=>NBoMuHDc$CK8m+B?5RbPe+R-?|X+iTOoO^HRG{*q<l<i4)A1&LJp_^BTONqDfpdzX3e3bV}CZSd"
    b"mzqQ)#$3@(-4hS76V71T|0I`738I#s4z0g9Vn=62kX3KI=vu%NMmot2OY!wb82t@&VIcdw6E)Ln~c?5s?Y_MEqSwIZ^H"
    b"6=kb$N6|nyWQ{8|a!P~bd5b%V^83*Z1u&NaY`A#bd{n1gby(1r^3ihvrYBU7_p;QM0f~a~9`R}#mm!|gk@*L(PGiKo(*"
    b"o2%xezZiDhrq8zS`gW~A*c8gUX~gFI-W$u4Ahq@ije~S^7H53=ftsa^zonlaX?-izGm<^LZ20`=l*%9h5FxVQA4?ErSZ"
    b"=D7Eqx4YRSFV-wN->k2J#TM;Lkj{;i?jThe_Kj+g*vyl<!ZHAUjaeNl!{Rs%fR<{Nz9#3|y9aAz2@mAN}ov8rINus#SX"
    b"9=-dSLcsX>Ls#>;cRwV$h5vwj1Jfy2vR!)dqWyeQHUT{c%4H1*KxuFX`SUjuW=M8!i%#R`e*vrtw7m"
)


def chances() -> NDArray[np.uint16]:
    """In 32,768ths, by exact arithmetic. A step of the byte is a quarter of an octave."""
    steps = np.frombuffer(zlib.decompress(base64.b85decode(TABLE)), np.uint8).astype(np.int64)
    odds = 4 + (steps & 3) << (steps >> 2)
    return (32_768 * odds // (odds + (4 << 12))).astype(np.uint16).reshape(codec.PRIORS_SHAPE)
